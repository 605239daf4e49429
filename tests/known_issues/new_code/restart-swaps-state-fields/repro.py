"""New code lists its State's fields in another order. `restart` must keep the values or refuse the code.
Control: the same order."""
import time

from rig import CONTROL, Cluster, main, until, write

CODE = """from dataclasses import dataclass
import tagwarden as tw


class Ledger(tw.Federate):
    @dataclass
    class State:
        %s: int = 0
        %s: int = 0

    state: State
    entry = tw.Input(int)
    balance = tw.Output(int)

    @tw.on(entry, writes=[balance])
    def book(self, amount: int) -> None:
        self.state.owed += max(amount, 0)
        self.state.credit -= min(amount, 0)
        self.balance.set(self.state.owed - self.state.credit)
"""
FILE = """module = "ledger.py"
[ingress.gate]
progress_every = "20ms"
[federate.ledger]
type = "Ledger"
[[connect]]
from = "gate"
to = "ledger.entry"
"""


def scenario():
    write("ledger.py", CODE % ("owed", "credit"))
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init(), cluster.start()
    cluster.publish([1000, -100], "gate")
    time.sleep(1.1)
    write(
        "ledger.py",
        CODE % (("owed", "credit") if CONTROL else ("credit", "owed")) + "# The second version.\n",
    )
    restart = cluster.tw("restart", ok=None)
    cluster.publish([0], "gate")
    balance = until("the balance", lambda: cluster.tail("ledger.balance"))[-1]["value"]
    return (
        balance != 900,
        (
            f"restart exits {restart.returncode}, healthy: {cluster.status()['healthy']}; the balance was 900"
            f" and is {balance}"
        ),
    )


main(scenario)

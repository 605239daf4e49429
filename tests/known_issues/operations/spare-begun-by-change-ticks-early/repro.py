"""An account's free trial ends with a single tick after 12 s. A change puts a spare in use, and a second one
raises that to 14 s. --control puts it in use by `apply`.
"""

from rig import CONTROL, Cluster, main, until, write

CODE = """import tagwarden as tw
class Account(tw.Federate):
    trial = tw.Timer()
    bill = tw.Output(int)
    @tw.on(trial, writes=[bill])
    def send(self) -> None:
        self.bill.set(100)
"""
FILE = """module = "books.py"
[federate.account]
type = "Account"
rows = [{number = "C1", spare = false}, {number = "C2", spare = %s}]
key = "number"
spare = {column = "spare"}
timers.trial.offset = "%ds"
[subscriber.bills]
from = "account.bill"
"""


def scenario():
    write("books.py", CODE)
    write("fed.toml", FILE % ("true", 12))
    c = Cluster()
    c.init()
    c.start()
    until("15 s", lambda: c.now() > 15e9)
    began = c.now() / 1e9
    write("fed.toml", FILE % ("false", 12))
    if CONTROL:
        c.tw("apply", "fed.toml")
    else:
        c.stop()
        c.change(ok=(0,))
        c.start()
    c.stop()
    write("fed.toml", FILE % ("false", 14))
    if c.change().returncode:
        return False, "the change is refused"
    c.start()
    until("the tick", lambda: c.now() / 1e9 > began + 17, 60)
    got = [
        round(m["tag"]["time_ns"] / 1e9 - began, 1) for m in c.tail("--durable", "bills") if "C2" in m["port"]
    ]
    return (
        len(got) != 1 or got[0] < 12,
        f"a trial of 12 s was raised to 14 s; C2 was billed {got} s after it began",
    )


main(scenario)

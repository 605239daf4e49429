"""Recover from a quarantine as faults.md says: raise `time_limit`, deploy that by the runbook, and
release."""
import os
import time

from rig import CONTROL, edit, main

MODULE = """
import time
import tagwarden as tw

class Ledger(tw.Federate):
    close = tw.Input(int)
    statement = tw.Output(int)

    @tw.on(close, writes=[statement])
    def month_end(self, month: int) -> None:
        time.sleep(1.5)  # Stands for a long computation.
        self.statement.set(month)
"""
FEDERATION = """module = "office.py"
ingress.close = {}
federate.ledger = { type = "Ledger", complete = true, time_limit = "500ms" }
connect = [{ from = "close.out", to = "ledger.close" }]
"""


def test(rig):
    rig.deploy(FEDERATION, {"office.py": MODULE})
    rig.must("publish", "close", lines=[1])
    time.sleep(5)
    assert "QUARANTINED" in rig.run("status", quiet=True).stdout
    edit("federation.toml", '"500ms"', '"1min"')
    applied = rig.run("apply", "federation.toml", "--stop", "--timeout", "1min")
    if applied.returncode != 0:
        return False, "apply refuses the edit"
    if CONTROL:  # What really works, which neither page says.
        for node, process in rig.nodes.items():
            process.kill(), process.wait()
            rig.bundle(node, ["federation.toml"])
        for node in range(3):
            rig.start(node)
        time.sleep(5)
    released = rig.run("release", "ledger", "--timeout", "20s")
    again = "in quarantine again" in released.stderr
    assert again or released.returncode == 0
    pages = os.environ.get("TAGWARDEN_CHECKOUT", ".") + "/docs/faults.md"
    promised = "raise `time_limit`, [deploy that](runbooks/ship-code.md)" in open(pages).read()
    return (
        again and promised,
        (
            f"apply exits 0; release exits {released.returncode}:"
            f" {(released.stderr + released.stdout).splitlines()[0]}"
        ),
    )


main(test)

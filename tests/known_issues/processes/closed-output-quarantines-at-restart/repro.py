import time

# The nodes are started with `>&- 2>&-`, as some start scripts do. Then come rolling restarts, and no fault.
# In the control they are started with `>/dev/null 2>&1`.
from rig import Rig, main

TOML = """federate.ledger.type = "Ledger"
federate.printer.type = "Printer"
ingress.gate = {}
connect = [{ from = "gate", to = "ledger.in" }, { from = "ledger.sum", to = "printer.sum" }]
"""


def run(control):
    with Rig(TOML) as r:
        r.boot(wrap=["bash", "-c", 'exec "$@" ' + (">/dev/null 2>&1" if control else ">&- 2>&-"), "bash"])
        for turn in range(1, 9):
            assert r.publish(turn, turn) == turn
            result = r.tw("restart", "--wait", "20s")
            held = [
                f"{q['federate']} ({q['reason']})"
                for s in r.status()["shards"]
                for q in s.get("quarantined") or []
            ]
            if held:
                r.client("tail", "ledger.sum", out="sums")
                time.sleep(1)
                saved = r.publish(100, 10)
                time.sleep(3)
                return (
                    True,
                    (
                        f"rolling restart {turn} quarantined {', '.join(held)}; of {saved} charges saved"
                        f" after it, {len(r.lines('sums'))} were booked"
                    ),
                )
            assert result.returncode == 0, result.stdout + result.stderr
        return False, "8 rolling restarts, and nothing is quarantined"


main(run)

"""Ship a guard that misses its 40 ms budget at every step, with the command of ship-code.md."""
import json
import os
import time

from rig import CONTROL, main

FEDERATION = """module = "yard.so"
federate.guard = { type = "Guard", count = 1, timers.check.period = "100ms" }
budget.avoid = { federates = "guard", within = "40ms" }
"""


def test(rig):
    rig.module("yard.cpp", "yard.so")
    rig.module("yard.cpp", "slow.so", "-DVERSION=2", "-DWORK_MS=41")
    rig.deploy(FEDERATION, also=["yard.so"])
    for _ in range(40):  # Lateness from before would be an excuse.
        time.sleep(1)
        before = json.loads(rig.run("status", "--json", quiet=True).stdout)["budgets"][0]
        if before["on_time"] == before["owed"] > 20:
            break
    else:
        raise RuntimeError("this host is too busy for the budget")
    os.rename("slow.so", "yard.so")
    applied = rig.run("apply", "federation.toml", *(["--trial", "8s"] if CONTROL else []))
    if applied.returncode != 0:
        assert "did harm" in applied.stdout
        return False, "apply went back: " + applied.stdout.splitlines()[-1]
    time.sleep(11)
    after = json.loads(rig.run("status", "--json", quiet=True).stdout)["budgets"][0]
    return (
        after["on_time"] == 0,
        (
            f"apply exits 0; on time before it: {before['on_time']} of {before['owed']}; "
            f"11 s after it: {after['on_time']} of {after['owed']}"
        ),
    )


main(test)

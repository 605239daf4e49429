"""A message for a Python dict has one key twice.

With --control the keys differ.
"""
import json

from rig import CONTROL, ECHO, ECHO_FILE, main, until


def scenario(rig):
    rig.create(
        ECHO.replace("Input(int)", "Input(dict[str, int])").replace(
            "set(number)", "set(sum(number.values()))"
        ),
        ECHO_FILE,
    )
    totals = rig.tail("echo.o")
    line = json.dumps([{"key": "lift", "value": 1000}, {"key": "wash" if CONTROL else "lift", "value": 5}])
    done = rig.ask("publish", "gate", input=line, check=False)
    if done.returncode == 1 and not CONTROL:
        return False, f"refused: {done.stderr}"
    until(lambda: totals() or "quarantined" in rig.nodes[0].log(), 20, "the total")
    got = [message["value"] for message in totals()]
    return (
        got == [5],
        f"charges of 1000 and 5 were saved with exit code {done.returncode}, and their total is {got}",
    )


main(scenario)

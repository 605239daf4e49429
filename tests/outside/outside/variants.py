"""The same federation with a few keys changed."""

import re
from pathlib import Path

# Timers are left to the default, which skips an outage's ticks.
SKIPPING = {
    r"timers\.tick\.skip = false\n": "",
    'replay_window = "2s"': 'replay_window = "3600s"',  # So that the logs still have every skip at the end.
    'maxwait = "600ms"': 'maxwait = "20ms"',  # The picket then often times out, under a lease.
}
# The guard then waits on for what the lookout has announced.
DERIVED = {
    'maxwait = "[24]0ms"': 'maxwait = "auto"',
    r"(\[federate.diary\]\n)": r"\1timers.tick.skip = false\n",  # Under a budget it would skip.
    r"\Z": '\n[budget.diary]\nfederates = "diary"\nwithin = "60ms"\n',
}


def write_variant(federation: Path, changes: dict[str, str], path: Path) -> Path:
    text = federation.read_text()
    for pattern, replacement in changes.items():
        text, count = re.subn(pattern, replacement, text)
        if not count:
            raise OSError(f"{federation} has no {pattern}")
    path.write_text(text)
    return path

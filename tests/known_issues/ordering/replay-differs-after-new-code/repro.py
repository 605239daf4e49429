"""New code comes between the two phases of a tag, and its replay differs. --control: the next seed."""
import os
import subprocess
import sys
from pathlib import Path

SIMULATOR = Path(os.environ["TAGWARDEN_CHECKOUT"]) / "build/bin/tagwarden-sim"
SEED = 712863 + ("--control" in sys.argv)

if not SIMULATOR.exists():
    print("the simulator is not built: run ./dev test")
    sys.exit(2)
run = subprocess.run([SIMULATOR, "--seeds", str(SEED)], capture_output=True, text=True, check=False)
failures = [line for line in (run.stdout + run.stderr).splitlines() if " fails [" in line]
print(failures[0] if failures else f"seed {SEED} passes, though a seed's run may change with any commit")
sys.exit(0 if run.returncode == 0 else 1 if "replays differently" in "".join(failures) else 2)

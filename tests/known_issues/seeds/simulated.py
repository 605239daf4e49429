"""Runs one seed of the simulator, or with --control the next. A change to the runtime may move its bug, so
a seed that passes proves nothing."""
import os
import subprocess
import sys
from pathlib import Path


def main(seed, symptom):
    path = Path(os.environ["TAGWARDEN_CHECKOUT"]) / "build/bin/tagwarden-sim"
    if not path.exists():
        print("could not run: `./dev test` builds", path)
        sys.exit(2)
    run = subprocess.run([path, "--seeds", str(seed + ("--control" in sys.argv))], text=True,
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    shown = [line for line in run.stdout.splitlines() if symptom in line]
    if not shown and "--control" not in sys.argv:
        print("the seed showed it in an earlier build, and now makes another run")
        sys.exit(2)
    print((shown or run.stdout.splitlines())[-1])
    sys.exit(1 if shown else 2 if run.returncode else 0)

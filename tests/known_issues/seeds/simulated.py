"""Runs one seed of the simulator, or with --control the next. A change to the runtime may move its bug."""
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
    print((shown or run.stdout.splitlines())[-1])
    sys.exit(1 if shown else 2 if run.returncode else 0)

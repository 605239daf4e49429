"""Runs an ordinary test with a variable that brings in a fault."""
import os
import subprocess
import sys
from pathlib import Path


def main(program, test, variable, symptom):
    path = Path(os.environ["TAGWARDEN_CHECKOUT"]) / "build/test-bin" / program
    if not path.exists():
        print("could not run: `./dev test` builds", path)
        sys.exit(2)
    run = subprocess.run([path, "--gtest_filter=" + test], text=True, capture_output=True,
                         env={} if "--control" in sys.argv else {variable: "1"})
    shown = [line for line in run.stdout.splitlines() if symptom in line]
    print((shown or run.stdout.splitlines())[-1])
    sys.exit(1 if shown else 2 if run.returncode else 0)

#!/usr/bin/env python3
"""A snapshot does not say which actions a tardy handler scheduled, so a restart counts them otherwise."""

import os
import subprocess
import sys
from pathlib import Path

SEED = 16821
SEED_THAT_PASSES = 16826  # The next in which a tardy handler schedules anything.


def main() -> int:
    model = Path(os.environ["TAGWARDEN_CHECKOUT"]) / "build/test-bin/sequential_model_test"
    if not model.exists():
        print(f"{model} is not built")
        return 2
    seed = SEED_THAT_PASSES if "--control" in sys.argv else SEED
    run = subprocess.run([model, "--gtest_filter=Maxwait.PausesAndRestarts"], capture_output=True, text=True,
                         env=os.environ | {"TAGWARDEN_FIRST_SEED": str(seed), "TAGWARDEN_SEEDS": "1"})
    print(run.stdout, run.stderr)
    if f"seed {seed}: f0 is not the same after a replay" in run.stdout:
        return 1
    return 0 if run.returncode == 0 else 2


if __name__ == "__main__":
    sys.exit(main())

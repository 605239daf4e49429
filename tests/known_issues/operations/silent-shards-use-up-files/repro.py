"""A stop's coordinator calls 1,000 mock shards, none of which answers. --control: they all do."""
import os
import re
import subprocess
import sys
from pathlib import Path

TEST = Path(os.environ["TAGWARDEN_CHECKOUT"]) / "build/test-bin/node_test"
CASE = "Nodes" if "--control" in sys.argv else "SilentShards"

if not TEST.exists():
    print("could not run: `./dev test` builds", TEST)
    sys.exit(2)
run = subprocess.run([TEST, "--gtest_also_run_disabled_tests", f"--gtest_filter=*AStopOfAThousand{CASE}*"],
                     text=True, capture_output=True)
if excess := re.search(r"descriptors_for_own_calls.*actual: (\d+) vs (\d+)", run.stdout):
    print(f"the coordinator had {excess[1]} connections, and its node keeps {excess[2]} files for them")
    sys.exit(1)
if "[  PASSED  ] 1 test" not in run.stdout:
    print(run.stdout, "could not run: the test did not get to count the connections", sep="\n")
    sys.exit(2)
print("the coordinator stayed within the files that its node keeps for it")

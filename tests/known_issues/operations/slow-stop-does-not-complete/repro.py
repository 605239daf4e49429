"""A stop whose calls are answered slowly may not complete. It shows in some sanitized runs on a busy host."""
import os
import subprocess
import sys

program = os.path.join(os.environ["TAGWARDEN_CHECKOUT"], "build-thread", "test-bin", "client_test")
if not os.path.exists(program):
    print("could not run: it needs the build of ./dev test --sanitizers")
    sys.exit(2)
done = subprocess.run([program, "--gtest_also_run_disabled_tests", "--gtest_filter=Stop.DISABLED_Completes*"],
                      capture_output=True)
print("the stop was incomplete, or made too many calls" if done.returncode else "the stop completed")
sys.exit(1 if done.returncode else 0)

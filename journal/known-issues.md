# Tests that are expected to fail

Each bug that stays open needs a test that shows it, and chance in such a test must not fail the whole run.

| Option | Verdict |
|---|---|
| ctest's `WILL_FAIL` | Any failure would count, also that of a script which no longer starts. And a bug that hides once would fail the run. |
| Rewrite each find for the simulator | Most rest on real disks, sockets or processes, which is why the simulator had missed them. |
| The finders' own scripts, in a step of their own | Taken. A script exits with 1 on its symptom alone, and `--control` shows that it can pass. |

The scripts came from a dozen testers, each with its own rig. They were formatted by a tool, and those of one tester share a rig. Merging the rigs would have meant rewriting scripts whose worth is that they were seen to fail.

A script that makes protocol frames by hand passed at first, "after 0 sessions": the protocol had changed, and the node took none of them. It now counts that as unable to judge. **Read the evidence of a test that passes.**

## Finds that are open, and were not tried

Lost data, wrong answers and aborts came first, and the time ran out before these. The README has a line for each cause. Those that were tried are in their bugs' own files.

| Family | Finds | What is known |
|---|---|---|
| Long turns | `stress-k30-large-state-endless-elections`, `stress-large-entry-starves-heartbeats`, `core-slow-backlog-deposes-every-leader` | Each is a leader whose heartbeats wait behind its work. Signs of life on a lane of their own may close all three. |
| Backlogs on a shared thread | `stress-k28-pause-outlasts-its-cause`, `core-others-backlog-blinds-healthy-guard`, `core-tardy-backlog-blocks-the-thread` | |

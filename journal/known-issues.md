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
| Backlogs on a shared thread | `stress-k28-pause-outlasts-its-cause`, `core-others-backlog-blinds-healthy-guard`, `core-tardy-backlog-blocks-the-thread` | |

## Finds of the last testers

Three models tested 4a8eaf1 from outside: one the clients and connectors, one the operator's tools, and one a record of clients' requests under faults. No fix was tried for these. The causes come from reading, and not from a patched build.

| Find | Cause |
|---|---|
| `python-take-interrupt-skips-batch` | The place moves by up to 1,000 messages after the last look at signals. The batch could be kept until the Python wrapper has it. |
| `python-take-drops-sound-messages` | `take` drops the batch with the bad message. It could return the sound ones first. |
| `publish-slow-reader-exits-2` | Printing receipts blocks the client's thread, which counts as no progress. |
| `older-publisher-wins-within-250ms` | The margin of doubt is fixed, however quick the round trip. |

The record had 45 runs and 1.58 million receipts, with 538 power cuts of disks, 70 stops, 53 changes and 49 replaced or restored disks. No saved message was lost, doubled or reordered. Four runs did not settle within 60 s, so their last check did not run: two had too small a quota, and two looked starved of CPU. It left out clock steps, failed syncs, fail-safes and Python federates.

### Leads with no script

- A backup copied over a folder can leave a damaged segment that `status --copies` passes until the first scrub, 10 s after a start. Restoring three nodes in turn might lose entries; three tries did not.
- `tail` prints a duration near the least `int64` that `publish` refuses.
- `sum-up` calls an earlier generation frozen, and `history` says after a change that an entry was trimmed.
- The packages have neither the changelog nor the known issues, and no page says how to take a backup.
- Once, on one core of a very busy machine, a stop was suspended at 40.94 s and a statement at 41 s existed. It looks like `cut-off-shard-ticks-through-pause` with no partition.

## Finds against the last fixes

Three models tested the fixes up to e7993ce, and ran each find on 4a8eaf1 too. There was no time to mend these. Five are regressions.

| Find | Regression of | Cause |
|---|---|---|
| `python-conditional-precision-lost` | 6567a11 | `_contexts.py` checks what a file consulted only for the keys that it changed. Traps have a like gap. |
| `python-shared-context-changes-other-module` | 6567a11 | The object stays the first module's live context. |
| `python-default-context-refused` | 6567a11 | The file's own change is taken for the second module's setting. |

The three fixes were kept. Before 6567a11, plain imports made a guard say "go" over its limit. Before 7cb625e, mended code could not be released, whereas the sound members can. Before 2044a57, a failover counted 100 releases as 153.

**Leads.** A driver that calls `advance` while it waits over a minute to throw is never a trouble. Expired MQTT messages of 30 KB were saved 8.7 s old after a pause, on a busy machine. In 3 of 15 runs with a crashing bank on two overloaded cores, a sink got hundreds of messages again, on both builds. Renaming the data folder itself ends the node at its next restart.

**Two replaced fault tests**, as judged by a model that wrote neither:

- The port's check of its subscriber (7133c65) was wrong, but the new one is not quite as strict. Its kill test should also run with unaligned tags and with gateways, its helper should assert `checked <= statements + 10`, and the surge test should wait for its statements.
- `segfault_in_load` asserts what it did in b8dfaeb. `NewCodeCrash` has new code that crashes in `load` on a sound state.

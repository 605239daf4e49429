# The work on capacity and failover that was not released

After b8dfaeb came a new layout of `src/`, one scheduler, credit and flush time, a hot heir, moving copies, racks and chaos runs. It was features and speed, it made several loads worse, and it failed a fault test.
The next release was to be for correctness alone, so it was taken out whole. **Its last commit is ea2f285**, and the commit after that returns the tree to b8dfaeb. Its 23 journal entries are there too; `causes.md` and `heir.md` teach the most.

## Its figures

Short runs, in turn with 0.1.0, as its authors reported them. None was repeated.

| Load | 0.1.0 | ea2f285 |
|---|---|---|
| Calm, 4 nodes | 2.9-3.1 cores | 3.9-4.3 cores, 100% on time |
| One node | 100% on time | 58, 72, 100, 100 and 100% |
| `--pinned`, 8 nodes | 99.999-100% | 94.1-99.97% |
| All nodes down for 6 s | One run of two recovered | Not recovered 8 s later |
| 100 machines of one core, calm | 97.9-98.1% | 93.2-96.3% |
| Free-running sensors | 0.05-74% | Healthy, on 8.5-9.5 cores |
| 16 machines, seven faults: decisions missed | 1,753-18,958, with no heir | 356 and 643 |

The hot path grew from 9,848 to 14,913 lines.

## The two tests that it failed

| Test | Cause | In b8dfaeb too? |
|---|---|---|
| `Folders.GoOn/killed` | The test waited for health, and then required a second `status` to exit with 0. Three takeovers came in between, so a copy was behind for a moment. | The race is in the test. Takeovers are far rarer without an heir, but can happen. It now reads "drained" from that answer whatever its exit code, and still waits for health first. |
| `outside.power_cuts_with_other_code_or_a_lost_sender` | After the first power cut, with 7 copies moved and 265 takeovers, some copy was never current again. The run's folder was not kept, so the cause is unknown. | Not shown. b8dfaeb moves no copies. A copy that lacks kept code can stall a shard there too (`operator-k33-disk-lost-after-new-code`). |

## Its fixes, and which apply here

Most of its fixes mend its own scheduler, heir or moves. These concern code that b8dfaeb has.

| Fix | Here |
|---|---|
| `up --verify` reported a replaced commit | [Carried over](bug-verify-trusts-an-old-majority.md), with its test |
| A Python handler's late import read replaced files | [Fixed anew](bug-python-runs-other-code.md), with the other ways in which Python ran other code |
| `change --old-module` used the new module's libraries | [Fixed](bug-old-steps-made-by-new-code.md) |
| A host that froze again and again never timed out | [Fixed](bug-grace-without-end.md) |
| A deposed leader told a durable subscriber that its messages were gone | [Fixed](bug-quiet-durable-subscriber.md) |
| Busy links aborted a leader whose disk had stalled | [Fixed](bug-batch-outgrows-entry.md) |
| A leader that could not read an entry kept it from a new copy | Fixed: it hands over |
| A full shard stayed held for a durable subscriber; large states caused elections; a sink's backlog held its thread | Open. Their cures rest on that work's scheduler and credit. |

# Tests that fail once in twenty runs

## The problem
CI twice failed on a commit that had passed it five times on the same kind of machine. Five passes say little: a failure that comes in one run of ten
gets through them more often than not.

## What was done
The three builds were copied to eight machines of eight cores, which ran the suites over and over, with up to two and a half times as many tests for each core as CI runs.
There were 8 failures in about 60 runs, besides the one that CI had found.

| Failure | Cause | Cure |
|---|---|---|
| A race in libcrypto | [Certificates were shared before they were decoded](security.md#new-files-were-shared-half-decoded). | They are decoded first. |
| A resumed `up` could not serve its page, three times | It asked for its last run's port, which another `up` had just reserved. A reservation must let its node bind the port, so it let the other's in too. | A reservation also takes an abstract socket name, which only one can have. |
| A node of the outside check never started | The check drew ports below 30,000, to keep clear of outgoing connections. Those machines give them out from 16,384. | It reads the range. |
| A rehearsed wipe halted two shards | It seems that one node had not started yet, so two disks were empty. Halting is then right, since a new disk cannot be told from one that was created twice. | `up` puts a wipe off by as long as its nodes were late. |
| The exported trace was not JSON | The test read the browser's empty placeholder. | It waits for content. |
| Prometheus never agreed with the logs | The test allowed for no failover, which counts a few records twice, and none but the merger's. Pausing nodes by hand gave a surplus of 3 in 189. | It compares all classes, and after a failover it compares growth. |
| Some gateway's drives never got a command in a run of 2.5 s | Not traced. The gateways start once the nodes are ready, which on that machine may have been too late. | None. It came once, at the highest load. |

The second was a bug that users could meet. A network namespace for each test would have hidden it, and needs rights that a user's machine may not give.

## The second pass
After those cures, 21 more runs of the tests that use real processes, at one and a half to two and a half times CI's load, had none of them again. They found two more, both in the tests.

| Failure | Cause | Cure |
|---|---|---|
| The added crane never moved | The ledger was exact. But a machine moves on one tick in 200, and the runs cover about 500, which depend on how long each start takes. | The port runs on until it has. |
| A node's entry in `/proc` was gone | It exited between the listing and the reading. | It is passed over. |

So rare failures are fewer, and surely not all found.

## Cures that made a test weaker

| The cure | What could no longer fail | Now |
|---|---|---|
| The port's driver excused a subscriber that the stop left behind | Any statement of the last second | It must be in the ledger's log, and is checked from there. |
| The last of three nodes might hear of the stop before it was ready | Its joining | A federate is pinned to it, so there is no stop without it. |
| A wipe was put off, and the test skipped if the run ended first | The wipe | The test runs until the wipe is over. `up` fails if a wipe never came. |
| The simulator let a handover follow a bound | A `capped` overrun under a bound whose inputs' arrival it had not seen | That allowance counts from the federate's last step, or from when the inputs are seen to be known. |

The gateways that got no command were a race in the driver, which made their certificates after the run had begun. It makes them first.

## Three tests that the fixes showed to be wrong

| Test | What failed | Cause, and the replacement |
|---|---|---|
| `FieldFault.ADeadSensorHoldsBilling...` | A lag of 21.504 ms, against 21.5 | It allowed one commit after the timeout. Without leases there are two, of up to 0.8 ms each. It passed by its seed: 22 of 150 seeds failed, and 18 with the new frames about stops left out. It now allows two, and `...CostsTheGuardItsMaxwaitAndTwoCommits` pins the lag to 20 µs on the slowest disks. |
| `Stack.TheCodeIsStoppedAndNamed` | No verdict in the log yet | It read the log once the node said "restarting", which now comes at once. It waits for the verdict. |
| `test_two_dead_nodes_are_named...` | Under the thread sanitizer, a third node was blamed | It killed two nodes just after a slow start, and the two outages were one incident. I made it wait for health and calm. A model that checked this found that the wait hid [a bug](bug-late-starter-blamed.md), so it is gone. |

## The gateways again: a run that ended before its cluster had formed

The certificates were not the whole cause. `port.driver` failed again under a sanitizer, with "some drives never got a command". Six runs at once on two busy cores showed it in over 20 of 36.

Tags start at the launch. If a node is killed at 1 s before the new disks have met, no shard has a leader until it is back. On a slow machine that is after 2.5 s, the run's last tag. The shards then make up every tag, and the ledger is exact. But the drives subscribe from the present, as they should, and the present has no more commands. The driver says so, rightly. The test had assumed that a cluster forms within 2.5 s, which is a bound on the wall clock.

| Option | Verdict |
|---|---|
| A longer run, or a later kill | The same bound, and another workload. |
| Let the drives read from the start | They would be given stale commands for the sake of a test. |
| Split the claims | Taken. The runs with a set end are unchanged, and must have an exact ledger and no other failure. That every drive gets commands, and that the late lidar is tardy, is asserted in runs with the same faults that go on until the gateways have worked. |

A model that did not write the change agreed that the old test was wrong, and found one gap in the new: beside a drive with no command, the driver hid the exit code of `up`. It now prints that as a failure of its own.

## Not cured: a stop that ended before it was killed

`Running.AStopThatWasKilledAloneEndsByItself` failed once under the address sanitizer, at a load of 130 on 32 cores. It starts `stop` for a tag 2 s ahead, asks `status` until every shard has that tag, and kills `stop`. One `status` took longer than those 2 s, so the stop completed and the nodes rightly exited. The product did no wrong, and the test has a bound on the wall clock. It is unchanged, since a replacement needs a way to hold `stop` between telling the shards and finishing.

## The page's test knew one culprit only

`monitoring.page` once gave up waiting for the largest incident to be on the page. A copy that printed both sides showed a mismatch on a busy machine: a slow start had made the largest incident "node0 and node1 and node2: down", and the test looked for "node0: down". The page and the command agreed. The test now expects every node that the command names. The first failure printed nothing, so that it had this cause is an inference.

## Tests that needed a quick host

Two tests of the port needed its 40 ms to be met: a trial takes new code back at a missed budget, and a dead spot is timed between two fresh commands. They had been skipped, or partly so, under the thread sanitizer.
They now run everywhere with `--deadline 2000`, and the dead spot lasts 4 s. The 300 ms one keeps its assertions of content. `CommandTimer` and `HotHeir` assert the deadlines in simulated time.
Both pass under that sanitizer, and on two cores without it. With both at once, on cores that other work shared, the port fell ever further behind and they failed.

`Up.NothingIsTrimmedAhead...` needs about 0.55 cores, of which its crowd of counters is a fifth. With less it builds a backlog, and its stop ran out of 20 s. Four at once on one core all failed, and all pass with no such limit.
Of eight at once, six still fail, since an eighth of a core does not work the backlog off in the 90 s that any wait gets.

## A removal that was not synced

`syncs.commands` once saw `change` remove an incident log's first segment with no sync after it. That file is the spare which a new log orders, when the first write has outrun it. It is empty, so a power loss that brings it back does no harm, and a test of the log now does just that.
Any other segment is removed only once a synced state leaves it out. A sync would buy nothing, so the check exempts the removal of a segment, and nothing else in an incident log.

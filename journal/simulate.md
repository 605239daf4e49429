# Simulating a federation

A new braking rule or tariff could be tried on one federate with a rig, or on a whole federation in real time. A day took a day.

## The options

| Option | Why, or why not |
|---|---|
| The fault simulator's cluster: workers, logs and links on fake disks | It has real hops, but it also runs heartbeats, snapshots and three copies of each entry, and lives in the tests. Not built. |
| An engine for each shard of the plan, with messages passed in memory | It needs a second copy of the links' rules for frontiers and loops. Not built. |
| A plan for one node | The planner still parts deadlines, bulk work and Python into shards, and derives other maxwaits than the cluster's. Not built. |
| **One engine for all, with the cluster's maxwaits** | The planner's own wiring makes the one shard. There are no links, and the loop is ten lines: run, then set the clock to `next_wake`. |

Logical results do not depend on the shards, which is the product's promise, so one shard loses nothing on time. With late inputs it does: hops take no time, and the rule for a seat that is long silent applies to all its readers, and not only to those in its shard. The manual says that a simulation shows no budget.

## Figures

The reference port at scale 0.01, with 203 federates, on one core of an AMD EPYC while others compiled: `simulate --nodes 3 --for 1h --tail ledger.statement`.

| Span | Time | Peak memory |
|---|---|---|
| 1 min | 0.2 s | 23.3 MB |
| 1 h, three runs | 15.5, 15.6 and 15.7 s | 23.2 to 23.4 MB |
| 24 h, one run, on a core that builds shared | 424 s, with 396 s of processor time | 23.3 MB |

The hour's runs made 4.7 million messages a second, and 297 ns a step. In a profile, the core has 79% of it, or about 235 ns a step, and the port's own code 16%. The whole port runs at twice the speed of the clock, in 90 MB.

On 3,000 random federations without timeouts, every message was the same as on three nodes of the fault simulator. The tests compare 25 of them, and a small port on real nodes.

## Rules that had to be chosen

- **Lines are in the order of arrival, and one that is not is refused.** `publish` takes one port's whole day and then another's. Sorting would take memory, and taking them as they come would silently make the second port tardy.
- **The end of the file is silence.** Ending every stream there would give answers that no cluster gives.
- **The stop is made only as the clock reaches it**, since no seat expires while a stop stands.
- **Python states are saved at each commit, though nothing reads them.** A replay's throwaway mode would be quicker, but would run on with a state for which a node quarantines.
- **A quarantine ends the run.** Its readers would only pile up a day's backlog.

A wrong guess: the first test expected two timeouts where there were three. A tardy handler's action is a tag of its own, and waits for the silent input too.

## Unit tests

A test could link the core, or talk to the program. Linking needs a second shared library with the planner and the module loader. It would find modules and the Python child by the test's own path, and could not restart the process for plain arithmetic, so its bytes might differ from a node's. So both libraries start `tagwarden simulate` and talk to it on a socket, which also lets a test outlive a federate's crash. C++ sends its schema and facts with each value, so another shape or unit is refused, as by a client.

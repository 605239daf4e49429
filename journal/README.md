# The journal

Each file records one decision: the problem, the options with their numbers, what failed and the wrong guesses. Its figures are those of its own commits and machines.
[Performance](../docs/performance.md) has the current ones.

| Order and time | The question |
|---|---|
| [Prior art](prior-art.md) | What comes from Chandy-Misra, PTIDES and maxwait, and what differs? |
| [Ordering](ordering.md) | How does one thread run 20,000 federates that share no current tag? |
| [Frontiers](frontiers.md) | How does silence travel without a null message on each edge, or round a loop? |
| [Budgets](budgets.md) | How do maxwaits follow from a deadline, without stacking? |
| [Holds](holds.md) | How does a timeout fire on time in the middle of a sweep? When is an overrun recorded, and excused? |
| [Endless microsteps](microsteps.md) | How do readers go on, and who is the culprit? |
| [Skew](skew.md) | How are clocks' offsets measured, and used? |
| [Placement](placement.md) | Which federates go on which node? |

| Saving and recovering | The question |
|---|---|
| [The log](log.md) | How is it written, and how is a torn tail told from damage? |
| [Scrubbing](scrubbing.md) | How is decay found where nobody reads, and mended without emptying a copy? |
| [Commit and release](commit-and-release.md) | What may leave a shard, and when? How does it recover and stop? |
| [Leases](leases.md) | What may leave before it is on disk? |
| [Replication](replication.md) | How do copies agree when a disk may be old or empty? |
| [Failover](failover.md) | How does a follower get ready within 100 ms? |
| [Backlog](backlog.md), [the quota](quota.md) | Where do messages wait, and what bounds them? |
| [Overtaking](overtaking.md), [catching up](catching-up.md), [overload](overload.md) | How does live work go on behind an outage, or under too much load? |
| [Coming back](coming-back.md) | How does a pinned node make up for ten seconds within one? |
| [Starved hosts](starved-hosts.md) | Why did a slow host never recover, and how long should an election wait? |
| [Quarantine](quarantine.md) | What happens when users' code crashes or hangs? |
| [Arithmetic](arithmetic.md) | How do hosts with other processors compute the same bytes? |
| [Stops](stops.md) | What ends a stop that nobody finishes, and where does a requested one fall? |
| [A node's time](node-time.md) | How does work go on when a clock steps, or was ahead? |
| [New code](new-code.md) | Which code makes a step again, and when does a federate move to new code? |
| [Change](change.md) | How is saved data carried over to another plan? |
| [Keys](keys.md) | Who is a table's row after the table was edited, and how does a start know that the files changed? |
| [The stored format](stored-format.md) | What keeps old folders readable? |

| The network | The question |
|---|---|
| [Transport](transport.md) | What holds a 40 ms budget under packet loss? |
| [Security](security.md) | Who may call, and what does TLS or a flood cost? |
| [Threads](threads.md) | Which threads are there, and how do they sleep? |

| Speed | The question |
|---|---|
| [The baseline](baseline.md), [benchmarks](benchmarks.md) | What is measured, against what, and how? |
| [The yardstick](yardstick.md) | How is traffic that nobody tuned for made, and when is a decision informed in it? |
| [Three copies on one disk](one-disk.md) | How few bytes and syncs will do? |
| [Leases with one copy](one-copy.md) | Why did one copy carry less than three? |
| [Sealing](sealing.md) | How long does a batch stay open? |
| [Waiting for memory](waiting-for-memory.md) | Why did the same work take more CPU on a busy host? |
| [Wake-ups](wake-ups.md) | Why do four nodes take so much more than one? |
| [Fan-in and loops](fan-in-and-loops.md) | What was quadratic? |
| [Gateways](gateways.md) | How do half a million readings a second come in through clients? |
| [Scale](scale.md), [small machines](small-machines.md) | What runs out on hundreds of one-core machines? |

| For users | The question |
|---|---|
| [The SDK](sdk.md), [Python](python.md) | How is a federate called, and its state saved? |
| [The federation file](federation-file.md) | How do 20,000 federates fit on two pages? |
| [Clients](clients.md), [MQTT](mqtt.md), [SQLite](exactly-once-outside.md) | How does data get in and out exactly once? |
| [Operations](operations.md), [monitoring](monitoring.md) | How does an operator find the cause, and restart a node? |
| [Health](health.md) | What work is owed, and when is a federation not doing it? |
| [Incidents](incidents.md), [keeping them](incident-log.md) | How does one fault show as one incident, a week later? |
| [Installing](install.md) | What is packaged, and when is a node ready? |

| Checking | The question |
|---|---|
| [Verification](verification.md), [long runs](long-runs.md) | How is every message of a run checked? |
| [The sequential reference](sequential-reference.md) | Is the ordering core right? |
| [The simulator](simulator.md) | Do the parts keep the promises together, under faults? |
| [The outside check](outside-check.md) | Do clients see the same, with real power losses? |
| [The manuals](manuals.md) | Does the code use the kernel and its libraries as they are documented? |
| [Rare failures](rare-failures.md) | What fails once in twenty runs of the tests? |
| [Field cases](field-cases.md) | Do other systems' reported faults occur here? |
| [The port](port.md) | How is its ledger checked? |

## Designs that were built and lost

None of these is in the tree.

| Design | Commit | Removed by | Why |
|---|---|---|---|
| Followers replay every step | 2db1560 | 470efcf | [More cores, and no shorter gap](failover.md#the-choice) |
| Recursive bisection | d4a85f6 | bc40ccc | [It parted sinks from their senders](placement.md#which-metis) |
| Making a hub's units look lighter, and cutting again | 92d1d58 | 75ef472 | [It left small zones split](placement.md#counting-packets) |
| Frames on TCP, with a low retransmit timer | 80d687e | 4724864 | [It needs Linux 6.15, and the right congestion control](transport.md#packet-loss) |
| A lease with no second copy, in a shard that has one | a1f38c6 | 2c378ee | [One dead node could hold up a shard](leases.md#the-choice) |
| Feeding the third copy once a heartbeat | 5a62a9e | 2ecef60 | [It saved no CPU under leases](wake-ups.md#feeding-the-third-copy-less-often-built-and-removed) |
| One batch on its way, on small hosts | af252b4 | dc20f97 | [It cost a round trip at each hop](small-machines.md#one-batch-on-its-way-removed) |

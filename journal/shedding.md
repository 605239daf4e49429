# Overload that sheds

## The problem

The field port [collapses](where-the-time-goes.md) once its host is short of processors, with 56 to 79 takeovers and no fault. A quarter of it on 16 cores shows the same: it needs about 17, and was 46 to 52% on time, with 22 to 39 takeovers.

The causes on record showed an order. A first takeover came because the leader was *late*. Within half a second the heir, which had no more of a processor than the leader and a backlog too, was deposed as *silent*. Two thirds were of the second kind, and even the billing shard's leader was silent for its 500 ms.

## The figures

`--field --scale 0.25 --nodes 8 --for 7s` with one seed, on 16 cores of a host whose other work ran at idle priority. Logs were in memory, with syncs of 1 ms. These are single runs with switches, and each row includes those above it. **Two runs of one setting differ by 15 points**, so only the takeovers and the worst lag are firm.

| | On time | Takeovers | Worst lag |
|---|---|---|---|
| The [ration of entries](grid.md) alone | 46.5% | 22 | 2.2 s |
| An heir that waits for processors accuses nobody | 61.9% | 24 | 3.7 s |
| Such a copy also bears a longer silence | 64.0% | 7 | 1.4 s |
| A saturated worker keeps its real-time priority (not kept) | 61.9% | 5 | 1.2 s |
| Timers skip once the shard's horizon is too old | 70.9% | 6 | 0.7 s |
| Those that were kept | 77.9% | 3 | 1.5 s |
| And such an heir stops replaying (not kept) | 60.7% | 7 | 0.9 s |

## Who is to say that a leader is only busy?

| Option | Verdict |
|---|---|
| The leader says that it is busy | Rejected on paper. If only its host is busy, a takeover is right. |
| Another thread of the leader's node sends signs of life | Rejected on paper, for the same reason. It also adds packets and wake-ups just when they are short. |
| The heir goes by how long it oversleeps | That is there already. But frames wake an heir before its timer does, so it sees no wait of under about 6 ms. |
| **Each worker reads how long the kernel has kept it waiting** | Built. Real-time threads waited for about 4% of the time in calm, and 40% in overload. Waits beyond an eighth add up to a debt. |

A copy with such a debt is *crowded*. It accuses nobody, and bears 400 ms more of silence before it canvasses or, as a leader, gives up. It votes as usual, so one follower with room still replaces a silent leader after 45 ms.
A broken connection ends that forbearance. The first version missed that a dead leader's last messages can come after its connection has broken, which made it look alive and merely late. A scripted case found that.

**What it costs.** If a leader's machine is cut off or loses power while *both* followers are short of processors, it is replaced after about 450 ms in place of 45. [Patience](starved-hosts.md) did the same, but only after three false alarms.

## Ticks that cannot be in time

A timer with `skip` left out ticks only after an outage, so an overloaded shard ran every tick, each later than the last. It now also does so once its shard has not rested for twice the timer's latest start.

The first version went by the shard's horizon. That was a wrong guess: the first federate of a sweep can keep up while all the others fall behind, and the horizon follows the first. A simulated shard with a quarter too much work was then 660 ms late after 3 s, and skipped nothing. It now stays under 100 ms, and runs over three quarters of its ticks.
Going by each tick's own age was rejected on paper. A federate whose input is always late would never run.

## Workers that were blocked, and not busy

With the new path for seats and 1,200 vehicles on 16 cores, there were still 25 to 39 takeovers. The first guess was that saturated workers had lost their real-time priority. They had, for 3% of the time, but raising them again from outside left 26 takeovers and fewer decisions on time.

Each worker's running and waiting time, four times a second, showed the cause. Two to four workers of one node would have *neither* for half a second, while their heirs waited under an eighth of the time and so rightly took over. The stacks of twelve such stalls:

| The worker was blocked on | Stalls |
|---|---|
| The lock of the address space, in `mprotect` as the allocator grew a heap | 4 |
| The same, in a page fault while it received a datagram | 3 |
| The mutex of a log's threads | 2 |
| An allocator's arena | 3 |

The holders were not traced. But each of those locks is shared with threads of normal priority, and over a hundred of those were waiting for a processor. A backlog needs new memory, so lateness led to the very call that blocked.

| Option | Verdict |
|---|---|
| Give the node's other threads real-time priority 1 | Worse, in two runs: 30 and 31% on time against 47%. They then get nothing at all while priority 10 fills the host. |
| Give them a niceness of -20 | One run was better (65% against 47%), and two were far worse (44 and 80% against 99.99%). Not kept. |
| **Map each heap whole**, so that the allocator never calls `mprotect` | Kept. With 1,080 vehicles, one run had no takeover and 56 fail-safe stops, against two and 491. The host's other load changed from run to run, so that proves little. |
| **Mutexes that pass on their waiter's priority**, in the logs and the node's clock | Kept. |

## A silent seat

Nobody waits for a seat that has been silent for 100 ms, so its zone timed it out at every tag of every other vehicle. A range of tags shared a timeout only once they were a whole maxwait old. Now all that are due share one.

## Replays that lateness began

After 28 ms of silence both followers began to replay from the last snapshots, in case an election followed, and dropped that 200 ms later. So each stall of a leader cost its third copy up to a second of log. A crowded copy now begins none, since it would not stand anyway. This was found by reading, and not timed by itself.

## What was still blocked

With those two changes no worker stood in `mprotect`. But one run still had at least 24 stalls, and three takeovers. About half were in a log's hand-over to its threads again, but not on the mutex: notifying a condition variable of this C library waits until the thread that it woke last has run. That is probably an incident log's, which has normal priority and is written to only when there are timeouts.
Those threads are now woken by a semaphore. That was not measured afterwards. The other stalls were on the event loop's own mutex, the allocator and page faults, and **they remain**.

## Pausing a crowded heir

An heir's replay is about a quarter of the workers' time, and a crowded heir takes nothing over early. ca523383 paused it while crowded, and bebdc297 took that back. One pair of runs was worse with it (61 against 78% on time), and one better (51 against 41%, with 9 takeovers against 17). A leader that died meanwhile would be replaced from cold, so it needs a clear gain on a quiet host.

## A worker's cost

With 750 vehicles on three nodes, on a host that was compiling, the workers took 36 µs for a tick: 22 in leaders and 13 in followers. About a tenth of each is being woken, and nearly all the rest waits for memory, where no function of a leader has 4%.

| Change | Its share of the profile before |
|---|---|
| A replay no longer reads the plan for each message to a held seat | 12% of a follower's thread |
| A step that writes to many readers fetches their queues ahead | About 1% of a leader's |

Neither was timed by itself, and the target of 40 µs for all of a node's threads is not met.

## What is left

- **An overloaded host still does not recover while its load lasts.** With 1,500 vehicles on 16 cores, real-time threads took 13 to 15 of them. The nodes' listeners have normal priority and got next to nothing, so links between nodes could not be made again, and shards lost their leaders. The vehicles drive until the nodes exit, so the stop could not complete either, and ended as an outage after 38 s. Calls between nodes, and an operator's, need a share of the processor that nothing else can take.
- A late run still logs a relayed payload twice. No design was tried beyond [the earlier ones](large-ticks.md#a-late-shard-stayed-late).
- A guard in a seat still has a timeout for each of its own steps, and each late step an overrun.
- A zone that surges past its thread still makes its neighbours late.
- While a shard stands at a stop, each turn visits every subscriber, which took an eighth of its thread.
- Seed 2672 of the simulator failed at "Describe crowded copies, and ticks that an overload skips": a step came 25 ms late after a pause just behind an abandoned stop, and nothing explained it. That run had no crowded copy, and no step was late. A restarted sender's message came 25 ms after the pause, with a tag from within it, and its steps ran at once. For as long again as a pause lasted, `Recorder::part_of_outage` takes any message from within the shard to have been punctual, and dates it back by the pause. So the messages that those steps sent to their own federate seemed to have waited, and got overruns on record. That errs towards reporting too much, and is not mended.

The main thread, which listens, and the dialer now ask for a niceness of -20. That gives them whatever real-time threads leave, but reserves nothing. It is not enough: with 450 vehicles on three cores, the stop still ended as an outage.
A [common gap](full-hosts.md) has since replaced that.

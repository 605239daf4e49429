# The heir: when and how it takes over

## The problem

A frozen node cost the port 740-2,600 decisions, since an election came only after 45 ms of silence. A node that sent 15 ms late cost up to 244,000, since it was never silent.
A trial with heartbeats every 2 ms and an election after 9 ms missed nothing on one box, and 87% on 16 one-core machines, where it changed leaders 4,000 times in 30 s.
So the takeover had to be quick, had to see lateness, and must not breed.

This entry is the protocol, in `src/copies/replication`. What the shard then does is in [the warm heir](warm-heir.md). It replaces [failover](failover.md).

## How lateness is seen

| Option | Verdict |
|---|---|
| Fast heartbeats | Sees only silence, and tripled the packets in the trial. |
| The heir works the schedule out from the timers | It knows nothing of ingress or links, and a late leader still speaks. |
| Stamp each message, and compare with the least transit time seen | Needs an allowance for drift, takes a path that was always slow for normal, and does not see a leader that cannot hear. |
| **Each message promises the next, and echoes the last that it heard** | Chosen. |

The heir takes the earlier of two moments: when the last word came, and when it sent the oldest answer that no word has echoed. The leader is late once the promise and the allowance have passed since then.
That one formula covers a pause, a cut in either direction and a delay in either direction, on the heir's own clock. A leader promises a word within half an allowance only for 10 ms after it has logged something, so an idle shard sends what it did before.

The allowance is `hop` plus the plan's spare time for a hop, but at most two hops: 8 ms for the port.

## How it takes over

The design asked for one round trip, with the next term reserved for the heir. We kept the pre-vote and the vote, which is two. The pre-vote touches no disk and takes 0.4-1.2 ms between the small machines.
It is where the third copy agrees, and a refusal there disturbs nobody. If its answer takes longer than the allowance, the heir is no better placed than the leader, so a network that is slow all over moves nothing.
The rules for votes did not change. The one new step is that a candidate may fetch the third copy's entries and ask again in the same term. The Spin model has it, and fails with `NO_TAIL`.
With `LEASES` the same model shows that a later leader has all that was let out, or is bound: 21 million states, with two terms and two restarts. Old and vouched disks did not fit in that search.

## What was tried, in order

The simulator's rows are six seeds of `--load`, 300,000-550,000 decisions in all. The machines' rows are 16 one-core virtual machines at scale 0.16, with a pause, a kill, a cut, 15 ms of delay, four short pauses, a one-way cut and a slow disk in each run.
Their hosts have other tenants, and batches an hour apart differ by more than most changes do. Compare only within a row. Between batches, the shard's side of a takeover was also changing.

| Change | What it gained by itself |
|---|---|
| The first version, with an allowance of `hop` plus all the spare time | Simulator, decisions missed: pause 3, cut 4, one-way 37, pauses 88, starve 6,795, delay 1 (and 17,843 blind). Small ports have much spare time, so a leader that was 15 ms late was never deposed. |
| Half the allowance for a leader that is late by habit | Nothing at that allowance (starve 6,831). It is kept for stalls just short of the limit, which a scripted test shows. |
| At most two hops of allowance | Starve 6,831 → 73, one-way 37 → 0, blind under delay 17,854 → 229. |
| A pull says where the asker's log ends | One round trip less when the heir must fetch. |
| On machines, logs on a loop device | 2,492 missed of 2.8 million, with 68 changes of leader a minute. From standing to winning took 6.5 ms at the median. |
| One stall counts once in a habit; gathered entries are written when a word is overdue | Not measurable: 2,180 missed, 84 changes. The traces no longer showed a habit made by one stall. |
| The same on the machines' own disks, beside a build with no heir | **692 missed against 433.** The heir lost. The worst was a false alarm beside a disk with 50 ms syncs, which stopped a working shard for 168 ms. |
| The allowance is at least the copy's last sync; a limping planned leader stays away for 10 s, not 1.4 | 1 and 299 missed, against 800 and 6,282 with no heir. These runs were also started in the background, which took noise out of both. |
| An allowance of 12 ms, with a word every 4 | 76 and 131 missed, and 18-22 changes for 24-36. No clear gain, and less room for the takeover. Not kept. |
| A cold heir replays at half speed; the third copy starts no replay in mid-takeover | The takeover's median fell from about 6.5 ms to 3 ms. Misses were 391-2,617, in a batch in which three neighbouring machines were throttled. |
| Each further change of leader in 10 s waits longer | In a scripted case where leading is what makes a machine late, 100 stalls cause at most 6 changes. On machines: 356 and 643 missed, against 1,753, 2,616 and 18,958 with no heir. Changes of leader were still 55 in a run. |

## On 100 machines

Scale 1, on a day when 0.1.0 itself was only 98% on time there, at twice its usual processor time. [Performance](../docs/performance.md#with-heirs) has the runs.
The heir made calm worse: 307,000-575,000 of 8.4 million missed, against 158,000 and 174,000. There were over 1,000 takeovers for lateness a minute. That is two changes for each shard in 10 s, just short of where the wait grows.
Under a fault every 2 s it made no difference: 277,000 missed, against 248,000 with no heir.

One more rule was tried: a copy that oversleeps by habit does not replay as the heir. It cut the changes by a third and 0.02 cores, but missed 421,000 and 427,000, against 295,000 in the run between them. It was not kept.
These machines are at their hosts' limit, so what would help is less work and fewer packets, not another rule.

## How false alarms bred

Each of these was found in traces from the small machines, and none on the box.

- **A replay at real-time priority starves the network.** A new heir replayed for 5-40 ms without a pause. The tunnel that carries the machine's packets is an ordinary process, so that node was late to all its peers, and lost the shard that it led.
- **One stall looked like a habit.** It delays many answers, and three late answers replaced the heir, which began another replay.
- **Hosts throttle in periods of 100 ms.** A machine that took over became the busiest, and stalled for 15-20 ms in each period. One shard changed hands 26 times in 40 s. Comparing each copy's own lateness did not stop that, since a follower is not late until it leads. Counting the changes does.

## Wrong guesses

- That a copy's own oversleeping would show which machines are slow. Most delays there are in the network's process, and the worker wakes on time.
- That a lost answer could be told from a stalled peer by its age. At 2% loss the planned leader never got its shard back. Now each copy says itself how long it overslept.
- That the ballot's write was slow because it goes through the page cache. Cached and direct writes both take 0.5 ms at the median there.

## What is left

The floor of a takeover is one round trip after the allowance. Ours is three round trips and two syncs in a row: the ballot, and the first entry. With syncs of 10 ms that is too slow for a budget of 40.

A takeover with no sync looks possible, and was not built. Terms would belong to copies in turn, so that a forgotten vote could not give one term two leaders. The heir would go on under its predecessor's lease.
And a leader both of whose followers had restarted would have to step down and be bound, since it could not know what they had let out. That changes the safety core.

A leader that is far behind after an outage can be deposed for lateness, though its heir would do no better.

Copies are on neighbouring nodes, and neighbours often limp together, perhaps because they share a host. Then no copy is better, and decisions are missed. `rack` keeps copies apart where the hosts are known.

## The rival design

`--twins` is its cheap form: two pinned brake chains, of which the first command counts. Three runs of each in turn, on the same 16 machines and faults, with 1.8 million decisions in each:

| | Missed | Informed | Cores of the median node | Its packets a second |
|---|---|---|---|---|
| The heir, at c40f238 | 1,723, 2,617, 391 | 99.3-99.7% | 0.24 | 3,100-3,400 |
| Two chains | 31,769, 30,090, 18,671 | 54-62% | 0.48 | 6,800-7,000 |

Twice the work and twice the packets put every machine near the point where its host withholds the core, and pinned chains get no leases. The full form would hold leases, but do the same double work. It has not been built, though the heir misses its targets there too.
[Two chains](twins.md) has the runs on one box, and why the informed share may be unfair to them.

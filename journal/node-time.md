# A node's time

## The problem

Tags followed the wall clock, and cannot go back. So a step back of 1.5 s silenced a leader for 1.5 s, and a leap second silenced them all. After one run with a clock an hour ahead, a lone node stood still for the hour.
A node with one copy did the same though its peers refused its clock, because it needs no election and so worked first.

## Choices

Only the last row was built. The others were turned down on paper.

| Option | Verdict |
|---|---|
| Advise chrony never to step | It cures leap seconds only, and does nothing for a log that is ahead. |
| Every node goes by the cluster time | That is one keeper's word, and it jumps when the keeper restarts. Healthy hosts would depend on it. |
| Run on across a step, and always slew to the wall clock | After a wrong step on one host, it would slew away from its peers. |
| Run on, and move towards the wall clock only as far as the peers' median | Chosen. On a healthy host the correction is exactly zero. |

- **Forwards at once, backwards slowly.** A time that is behind can be put right at any moment. One that is ahead has made tags.
- **0.5% slow.** The fail-safe counts periods on a steady clock. At chrony's 8%, a period of 1 s would grow by more than a deadline of 50 ms. The price is 8 days to lose an hour.
- **Half speed while ahead of the peers.** Such a node times out all that they send. At 0.5%, 1.5 s of that would last five minutes. The old standstill was over sooner, in 1.5 s against 3.
- **One time for a node**, not one for each worker. A bulk worker may hear no peer, and would follow a step that its neighbour ignores. Workers only try its lock, except when they take a shard over.
- **A log that is far ahead takes every node along.** The other way leaves one shard an hour apart for an hour. Timers then catch up, so the leap is bounded by 27 hours, above any time zone. A clock set to the wrong year must not take the others there.
- **A small lead does not.** After a leader that was 3 s ahead, a leap would make every shard on the next node time its inputs out.
- **The check at the start is only for a leap.** A log that ends within 5 s of the clock vouches for it, so a quick restart waits for nobody. Nor may silent peers hold a shard for ever, so that wait is bounded.
- **A lone node believes a clock that is ahead.** It looks just like an outage. Going on from the log would give every restart wrong dates.

`up` reads the logs' end itself, and gives all its nodes one fixed lead. Its start, stop and faults are tags, and would otherwise all have passed.

The simulator's larger steps found an older stall. A pinned leader that stood aside for its clock waited to hear that it was right again, and its followers had nothing to send it. Every bare beacon now gets an answer.

Two tests of the `clock` verdict made a host late by a step of 30 ms. Such a step now makes nothing late, so they move the clock by 4 ms at a time.

## What 100,000 seeds found

Six seeds had an overrun of 5 to 32 ms that no freeze explained. A leader that was closing a gap to its peers had slept, fell back at its first reading by what it knew before, and then leapt forward on a beacon in the same turn.
The leap is real and the overrun is rightly `frozen`. The simulator looked at a node's time only at the end of a turn, and saw no net change. It now looks after the frames as well.
The first form of that made every seed pass for the wrong reason: a thread that is in its turn has no next one, so the freeze was taken to last for ever. One seed that failed in a new way gave it away.

A seventh seed was the runtime's fault. A tag that came due behind a bound one was put down to the recovery, although the bound had let go and it was waiting out the grace after a leap.

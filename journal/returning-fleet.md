# A fleet that returns

## The problem

After every node had been down for 6 s, a vehicle made [15 to 22 handshakes](dense-edge.md#a-fleet-that-calls-at-once), each about 2 ms of a real-time thread. All should have fresh commands 3 s after the nodes are ready.

With 450 vehicles and eight nodes on 8 cores, the kernel's counters showed 11 accepted calls for each vehicle in the first 2.5 s. Only one, to its zone's leader, brings it commands. During the outage each also dialled 46 times a second in vain.

## Causes

| Seen in the code | Now |
|---|---|
| Each node that had refused had its own random wait, so the first one dialled was seldom the likeliest leader. | They are due together, and go in order. |
| The next was dialled once a handshake had been silent for 0.3 s, which is a short queue. | After 1 s, or 2 s once the node has spoken. These nodes have only just started, so they are hardly paused. |
| A copy that answered that it had no leader yet sent the client on to all the others, and to the spares. | It is asked again for 2 s, and only the leader that it names is dialled. |
| The spool's shard, the followers and the spares competed with other vehicles' leaders. | They wait until 3 to 6 s after the client's shards with deadlines have leaders, and 12 s at most. |
| The question whether the nodes had moved was put to a node each 50 ms. | One round in 2 to 4 s, unless a call waits. |
| A tunnel that had been idle counted that as dead air, and was replaced 150 ms after its next question. | It counts from the question. |

Resuming TLS sessions was [judged before](spurious-stops.md#after-an-outage). The changes were measured only together.

The price is that a spool is back up to 6 s later than its vehicle's brakes, and that a takeover in those seconds costs a handshake.

## Figures

`./dev port --field --nodes 8 --scale 0.15 --for 17s --fault at=2s,node=all,kill=6s`, with logs in memory, on 8 cores of a busy host.

| | Before | After |
|---|---|---|
| From the restart to the end of the lapse | Over 9 s, twice | 1.1, 1.8 and 2.8 s. Before the last fix below: 1.4, 2.0 and 5.0 s |
| Handshakes of a vehicle in the first 2.5 s | 10 to 11 | 3 to 4 |
| Calls in vain during the outage, for each vehicle and second | 46 | 18 |

**The target is not shown at full size.** With 1,500 vehicles on 32 cores, neither build was back within 6 s in any of three runs. But that host withheld 6 to 10 s of processor time each second, and runs with no fault were only 7 to 36% on time there.
A fleet's first connection is as it was: a vehicle needs the directory, two leaders and two followers.

## What went wrong

A link does not ask a follower that has its standing question, since that would tell of a takeover by itself. But now the question could lie in a tunnel that had yet to be dialled, so a takeover soon after the return cost a second. I found that by reading, after a run with two takeovers had taken 5.0 s, and did not trace that run. The question now counts only once its tunnel is set up.

## The moves that were billed late

With 3,000 vehicles on 40 machines, some moves were [unbilled after 10 s](separate-machines.md#the-field-port-beside-the-bare-probe). The port's report now says whether such a move is still in its spool, or has been saved.
It happened again in three runs of five, with 136 moves in the one whose nodes started only 4 s ahead. **None of the 19 that the reports printed was lost**: the federation had saved each by the end. In the five spools that we followed, the moves had waited there until after the last statement.

Every spool calls the one node that leads billing, and that node makes 400 to 700 handshakes a second. So its queue takes 5 s or more, and these made it worse.

| In the trace | Now |
|---|---|
| The node hung up on a call after 5 s, even if it had spent them in the node's own queue. Past 2,048 calls it ended the oldest, which had already cost it work. | The 5 s count from its turn, and the last in the queue makes room. |
| A client took 2 to 4 s of silence for a dead path, and went to the back of the queue. | TCP probes the host each second until the greeting. A call whose host answers keeps its place for 20 s. |
| After a second with no answer it also dialled five spares. Each of those shook 3,000 hands for nothing. | They wait for 10 s while a copy's host has the call. |
| A zone's vehicles stood behind the spools, if their leader's node also had a copy of billing. | A call says by ALPN that it can wait, and has a slower queue. |
| Where a first call got through after a second had been dialled, the client forgot the first. It then shook hands again, or took the node for one that it had yet to reach. | It uses whichever gets through. |
| Each node had its own longest wait, so after an outage a follower was as often dialled first. It named a leader that the client had not dialled, which passed for being cut off. Half of the spools took a detour. | They have one wait. |
| **A detour never ended.** The leader's own answer was passed over, since its term was no later. No test covered the way back. | It ends. |

The guess had been that real-time threads starve the first handshake. The node's thread did wait about as long as it ran, but most of the work that it got through was needless.
Some paths between two machines also stood still for 10 s or more, as seen from stalls that ended together on one host. We take that for the farm's tunnel. A client on a detour could not leave such a path.

These are single runs on two clusters, and the second one's hosts withheld more. The changes were measured only together. Times count from the last node's being ready.

| 3,000 vehicles on 40 machines | Before | After |
|---|---|---|
| All connect 8 s before the start: the last has its seat after | 5.6 s; 2,818 within 3 s | 3.0 s |
| Handshakes of a vehicle in 12 s | 14.0 | 10.8 |
| All connect 4 s before the start: the last seat; the last spool | 15.8 s; 25.8 s | 11.4 s; 14.3 s |
| Every node is down for 6 s: the last is back at its zone's leader after | 5.7 s; 2,976 within 3 s | 3.3 s; 2,998 within 3 s |
| The same: those with a fresh command within 3 s | 2,615 | 1,971 |
| The same: the last spool is back after | 7.7 s | 10.7 s |
| Moves unbilled after 10 s, in the two runs | 136, 4 | 0, 0 |

**So the fleet is connected in about 3 s, but not all have fresh commands.** On the second cluster some zones were late with or without an outage: the run with none was 57% on time.

### What is left

Two more outages ran with 70acfc5f1, without the surge, on [a worse cluster](separate-machines.md#the-field-port-once-more). That build puts a host's 188 vehicles on one thread, where they had two.

| | Within 3 s | The last |
|---|---|---|
| 3,000 connect at once and have seats, in four runs | 3,000, 2,994, 2,172, 2,906 | 2.9 to 5.0 s |
| 3,000 have fresh commands after the outage | 2,678, 2,696 | 11 and 12 s |
| 750 do | 725, 738 | 9.2 and 4.6 s |

**The target is missed, and with 3,000 billing did not resume before either run ended**, 12 s after the nodes' return. 139 and 249 spools never got back, and billing rightly waited for them. With 750, one move was saved over 10 s late.

We followed the second run. All 249 were on two hosts. Their calls to eight different nodes were all noticed about 8 s late, when those nodes had given up waiting for the rest of the handshake. So the delay is most likely the vehicles' own thread, which gives handshakes 1 ms in each turn.
A client that does not see its first call get through dials the next copy or spare after 50 ms. That makes eight handshakes for each vehicle, which keeps the thread behind, and they fail together again.
The next thing to try is one such handshake at a time while the thread is behind. A vehicle with a thread of its own should not meet this.

A vehicle needs a directory, two leaders and four followers. The rest are the clock's poll while the nodes are too new to confirm the time, and the search for forgotten seats. Resuming TLS sessions, or a second thread for handshakes, was not tried.

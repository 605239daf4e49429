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

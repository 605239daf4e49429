# Incidents

## The problem

The first grouping blamed each late input's sender, or its receiver if that had an overrun. A sender that was late only because it had waited for another got an incident of its own, and so did
the handover when a killed node came back. So one fault showed as several. That was seen in use and follows from the code; the old grouping was not counted on the loads below.

## The choice

Lateness alone cannot say who began it, so outages are read first, from what the logs say about nodes: changes of leader, when the new leader's process started, and stalls. Only what no outage
explains is blamed by its verdicts. Following each timeout up the graph was not tried: it needs every record in memory, and still cannot tell a pause from a kill.

- A paused leader is deposed, so its own record of the pause is never committed. It logs its worst recent stall again when it gets the shard back.
- In the port nearly every shard is downstream of every other, so the shard graph alone would fold a late lidar into any pause. Lateness is counted apart for sources, which nothing upstream can delay.
- Counts are kept for each 100 ms and pair of shards. Listing an incident reads the logs a second time.
- A stage that passes on a timeout misses its receiver by microseconds, which is `too close to tell`. One late source showed as five incidents until such lateness, too, was looked for upstream.
- A first leader 1 ms after the origin counted as an outage, and took the blame for a late sender. A start now counts only if it is over 5 ms late.
- A bulk shard that went home 5 s after its node's restart took 39 of the 40 timeouts of another node's death, since the greater outage upstream came first. Now one next door does.

| Load | Fault | Timeouts | Incidents |
|---|---|---|---|
| Simulated, 5 nodes, 1 copy | 300 ms pause | 30 | 1, `stalled` |
| | Power lost for 2 s | 200 | 1, `down` |
| Simulated, 5 nodes, 3 copies, pinned | Cut off for 1 s | 158 | 1, `unreachable` |
| | A pause during a late feed | 325 | 2, one for each |
| The port, scale 0.05, 8 nodes | 300 ms pause | 12 | 1, `stalled` |
| | Killed for 2 s | 0 | none: the failover made nothing late |

## Two dead nodes

With two of five nodes killed, the page and `incidents` said `late sender`. A shard that has lost its majority records nothing, and with no tardy message the commonest verdict was the first of five zeros.

A record of silent peers in the log would be direct evidence, but is new stored data from every leader. It was not tried. The evidence comes from outside the history instead: the page knows who does not answer, and
`incidents` and the reports compare where each node's logs end. A log that ends proves nothing alone, since a shard may be idle. A node has gone if another copy of one of its shards went on.

That missed a dead node all of whose shards stood still. The simulated test of all ten pairs passed, and the browser test, with another placement, did not. Such a node now counts if it alone could have carried on a shard that has lost another copy. The first version of that rule forgot pinned shards, and the simulated test showed it blaming a live node between two dead ones.

Once the nodes are back, the stopped shard shows a long gap and an election, which was a sign against its leader, though that may have been alive. A gap over 500 ms now goes to the copies that other signs show to have been away.
Where there is no evidence at all, the cause is `silent sender`. At first that needed an incident with no tardy message, but those that victims passed on still made it `late sender`.

## Storms

The port at scale 0.25 on 8 nodes, logs in memory, with one node paused for 300 ms. The plain set-up is its file with 25 ms for every fusion, zone and guard, and 60 ms for every yard stage.
With one copy nothing takes over, so the whole pause is felt.

| Copies | Maxwaits | Timeouts | At direct neighbours | Knock-on |
|---|---|---|---|---|
| 1 | Equal | 1,133 | 84% | 185 |
| 1 | `auto` | 969 | 100% | 0 |
| 3 | Equal | 262 | 80% | 52 |
| 3 | `auto` | 75 | 100% | 0 |

The failover was 30 ms slower in the third row than in the fourth, so compare their shares and not their totals. The plain storm is mild because placement keeps most paths on one node.

At scale 0.5 two runs of three had 12 and 14 knock-on timeouts. All were on inputs from one node, which held a copy of the paused shard and was slow to send during the failover; see [below](#who-times-out-after-a-pause-besides-the-neighbours).
At scale 1 the node that took over had two shards' work for one thread, and on the loaded machine it did not catch up.

## Who times out after a pause, besides the neighbours

At scale 1 on 8 nodes, 88-99.4% of timeouts were direct. In the runs that were listed, with logs in memory, all the others were on inputs from one shard. It is a direct neighbour, and its node had also taken over the failed shard.
Its fusions timed out as planned. But its thread was making up for the outage, in rounds of 2-4 ms, and a commit takes three rounds. When the other follower took over, every timeout was direct.

[Short slices](sealing.md#after-a-close-call) cure most of that. These are pairs of runs with the same seed, on eight cores of a shared machine whose speed changed as they ran.

| Fault | Cores that a run took | Runs with 99% direct: before, after | The worst: before, after |
|---|---|---|---|
| A pause of 300 ms | 3.2-4.0 | 2 of 6, 6 of 6 | 95.0%, 99.9% |
| The same | 4.5-6.3 | 6 of 16, 7 of 16 | 66%, 67% |
| A kill | 3.1-4.7 | 4 of 8, 7 of 8 | 96.9%, 96.4% |

So it does not help a thread that can barely run two shards. Choosing the successor that has no inputs from the failed shard was not tried.

## Counting late lidars

300 lidars that are late for 4 s hold up 30,000 scans. A fusion ticks four times for each, but times out only once, since a lidar is known to have nothing between its own ticks.
When the fault ends, what is held goes at once. So the last 75 scans are 10 ms late and in time, and the 75 before them are 20 ms late, against maxwaits of 17-25 ms. The right number is 29,850 to 29,925, and 29,852 was right.

The run that had 31,277 on the disk was not kept. Six new runs on the disk had 0 to 23 timeouts more than late scans, all at zones and guards behind a fusion whose timeout was slow to commit.
A longer stall of that disk would give more of the same, but that was not shown. The benchmark now checks each record against the late scans, and the report counts apart the decisions that no late feed reaches.

On two cores, those late lidars were once put down to a `stalled` node. Its bulk thread stalled for 5-20 ms several times a second, and the stalls ran together into an outage that began and ended with the fault.
Such stalls no longer explain lateness between shards with deadlines.

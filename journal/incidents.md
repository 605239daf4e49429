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

At scale 0.5 two runs of three had 12 and 14 knock-on timeouts. All were on inputs from one node, which held a copy of the paused shard and was slow to send during the failover; why was not traced.
At scale 1 the node that took over had two shards' work for one thread, and on the loaded machine it did not catch up.

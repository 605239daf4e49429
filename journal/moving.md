# Finding a copy that has moved

**The problem.** A [vacant place](vacancy.md) can be given to another node. But addresses were frozen in the plan: in each shard, in each link, in the stop decider's line, in clients and in every tool.
A node also knew at its start all that it would ever run. The code is in `shard/move`, `model/node_map` and `node/holdings`.

## Where a copy may go

| Option | Verdict |
|---|---|
| Anywhere, with a keeper of the placement | The keeper would have to be repaired too, and everybody would ask it. |
| Anywhere, with an atlas on each node's disk and a search outward (ea2f285) | A node had to read the whole plan to take a copy, and to learn its time limits and enumerators while it ran. A tried backup would also have spread its atlas. |
| **Only to one of five spares that the plan implies** | Taken. A node prepares at its start for all that it may be given, and opens only a log later. A search is eight calls at any size. The price is that each node reads 8/3 as many shards' specs, and that a shard outlasts only five lost nodes. |

## Who knows

The ballots are the only record. While a copy is away, its shard's leader says so once a second to every worker that may hold that shard or a linked one. Workers keep that in memory, in their `Locator`, and put it into their own copy of each spec.
So nothing is sent in a cluster that has lost no node, and a restart needs no file to be right.

Only a copy that has joined is believed, since any other may be a tried backup. What the others say is only a hint for a recovering copy, which must hear from whomever a disk names.

Two lines have no such audience, because it would be the whole cluster. A worker that asks the stop decider is redirected by any holder or spare, and a client learns the holders from any copy's status. Each asks the spares only after some seconds with no answer.

A frame of the consensus has one more byte, for which copies its sender takes the two ends to be. A spare may hold one copy now and another later, and start numbers of different copies cannot be compared.

## Going back

Without a way back, a rolling reboot would empty each node in turn. The leader evicts the spare's copy, and does not answer it until the planned node is named, since its claim would otherwise end the vacancy first.
The planned node is [filled first](node-list.md), so the shard has two copies only while the place changes hands.

The lead does not go to a spare that has taken the planned leader's place. That would be a second handover for each loss, and would spread no load: every node already leads something.

## Evidence

**The simulator**, from seed 1,000,000,000, loses up to three of four to eight nodes, with restarts and pauses in mid-repair, and power cuts and wipes after it. Some lost nodes are only frozen, and all return at the end.
Every shard that does not need a lost node must get three copies again. In half of the runs every copy must also go home, and the rest stop with copies away.

**The port** at scale 0.1 on 8 nodes, with `--verify`, lost three neighbours 21 s apart, so that one shard lost all its planned nodes. The machine was overloaded by other work, and logs were in memory.
All 14 moves came 15.0 to 15.3 s after their loss, and the check found no violation. 99.990% of the brake decisions were on time. Of 432 timeouts, 324 came from the three failovers, and 83 from a stall 0.1 s after the first moves, which was not traced.
Four of five copies went to one spare, since their leaders all chose from the same offers. Shards now take turns, half a second apart.

**The port**, run once at scale 0.25 on the same overloaded machine (8 nodes, logs in memory, `--verify`), lost three nodes 60 s apart. The 15 moves came 15.2 to 18.0 s after their loss, with no incident at any and no violation.
776 of 11.1 million brake decisions were missed, in the three failovers and in small stalls, so "no decision missed" is not met. In a run at scale 0.1, every shard had three current copies 18.3 s after the loss.

About 1,650 simulator seeds with lost nodes were run. Two early ones failed, since the harness called a shard whole too early. The 1,000 run since that was mended all passed.

## Tools that still went by the plan

A tester lost a node under load, and then tried each operator's command. Four went by the planned copies. `force-off` never reached a leader on a spare, `why` called that leader unreachable and advised replacing it, `restart` crashed on a node whose copy was away, and a typed client asked only the planned nodes for new names. Each now follows the holders that the copies report. A status that was cut down for a client with a certificate had also lost them.

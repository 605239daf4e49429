# An `apply --stop` that no one node can hold up

## The problem

[The change](apply-stop.md) was a two-phase commit, and needed every node three times over.

| A node was lost | The whole port stood |
|---|---|
| Before its export | For 15 s, and the change was then refused. The old plan came back only with the node, if that one was to combine. |
| While it combined, or before a second node had its verdict | Until it was back. |
| After the verdict, as with [a disk that was too small](bug-apply-stop-without-room.md) | Until it was back, since a new log's first start needed every copy. |

## The verdict

| Option | Verdict |
|---|---|
| Each keeper casts one vote, and most of them decide | If the first votes for the change and dies, a second follows it and the third gives up, nobody can tell. It takes rounds. |
| Only the first keeper combines, and the others may only finish or cancel | It has one pack, and no node that runs on while the change is made. But every timeout is then a refusal. One short enough for the brakes would refuse sound changes on a busy host, and 15 s is the outage that was to go. |
| Any keeper combines, from the exports of any majority | Taken. A timeout now decides only who does the work, so it can be 1 s. |

It is Paxos over the files that nodes already offer each other. A keeper's standing is its promise and its vote, and the others poll it. So there is no new message, and the rule is one pure function that a random test drives.

- **One disk may be old.** A keeper that has been started again cannot tell, so a quorum with it takes one more. The random test found two verdicts at seed 45 without that. A process's random number is part of its round, or such a leader could propose twice in one.
- **What shows that a node is current** is that its processes have replaced each other since it took the order. A mark on tmpfs would also cover a killed process beside a dead node. That is a second failure within two seconds, and was [left](#not-done).
- **A leader that ends while it combines is not replaced.** A migration that crashes would otherwise end one keeper after another. One that only falls silent is replaced.
- **A withdrawal is no vote.** My first sketch counted it as a promise in every round. Two keepers that had voted and restarted then needed the third, which could never accept. A withdrawn keeper now joins as any other, and only gives no export.
- **A majority of withdrawals refuses even if a vote for the change is in sight.** I first let the vote win. After `change cancel`, a keeper that came back days later would then have had the others install the old change.

## Nodes that are left out

A node that missed the stop still runs the old generation, alone. It used to forget the order when that lapsed. It now keeps it, and watches the keepers until it knows the verdict. That also replaced the rule by which a question for its export stood for the order to exit.

The exports must be a majority of each shard without any one that may be old, or that may have lost its place, since the absent node could then go on with a backup of the third. I first counted only copies that have the stop, which would have refused a change for a follower that merely lagged.

## The first start

A planted log named no writer and no starts, so each copy had to hear from all the others. It now gets the ballot of a copy that had joined with all its peers, and a current node gives it a [boot mark](boot-mark.md). That is the state after a crash of every process, which replication already handles, so nothing changed there.
To take any freshly installed log for current would have been simpler. But a folder from the middle of a change may be put back after the new generation has run, and it would then make a majority with a late node.

## Room

Each node holds three files from before the stop, and gives each up just before the stage that needs it. The sizes come from the dry run, which takes the same room for a moment. They are checked again with the real exports before any vote, since a backlog may have grown.
A node must keep 32 MiB beside them, so that it can still log the stop. Another program can take the room between a release and the write. That node then ends, and the others go on.

## Figures

`tests/change/lost_node_test.py` fails one node at an exact rename, while a client publishes 100 messages a second to a durable subscriber. Its sweep brings a kill, a pause and a power cut to the first keeper, the second and a node that is none, at each of 11 stages. The host had a load of 100 to 130, and the folders were in memory. The sweep ran twice, the second time with later work merged in.

| Copies, nodes | Cases after the stop | Median gap | Longest | Made | Books and `verify` |
|---|---|---|---|---|---|
| 3, 4 | 81 | 2.45 and 2.20 s | 3.86 and 4.28 s | 75 each time | Exact |
| 5, 6 | 81 | 1.77 and 1.76 s | 3.72 and 4.15 s | 75 each time | Exact |

The six that were not made are the deaths of the first keeper between the start of its combining and its vote. With no node lost, the gap was 0.9 to 1.1 s. Of the rest, up to 1 s is the wait for the silent node, and then each shard waits an election timeout for its third copy.
A power cut there loses the rename that was not synced and the boot marks. Only the simulator drops a log's unsynced writes: 900 seeds left nodes out of the exports and of the start, and ended in the same states as a plain restart.

## Not done

- A shard that is pinned to the lost node cannot reach the stop, so the others stand until `--timeout` if it fails just then.
- With three keepers, a killed process beside a dead node halts everything, though a shard would go on by its boot mark. The restarted keeper may be old, so a quorum with it takes all three. In tests/known_issues/operations/restart-beside-dead-node-halts-change both faults come before the verdict. Nothing ran for 40 s, and `status` got no answer from the two live nodes. Once the third was back the shards ran, and the three messages from before were there. A restart after the verdict was not tried, nor were five copies. A mark for the standing on tmpfs should mend it.
- `up` starts its nodes again together, and so still wants every export.
- A plain subscriber that was out of touch reads its rest from a log that ends exactly where the verdict says. If only the lost node has one, it waits for that node. That was read, and not tried.

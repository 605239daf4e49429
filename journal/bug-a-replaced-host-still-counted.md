# A replaced host that came back still counted

**Found by** a model testing the operator's tools from outside: `operator-replaced-host-returns` and `operator-replacement-at-new-address-unreachable`.

A frozen host was replaced, and thawed. Four processes made two majorities of three: charges of 1, 1000, 10 and 100 were confirmed, and the ledger had 111. In the second find, a replacement at a new address took the lead, and no client could reach it.

## Cause

A copy was known only by its place in the plan. A new process voided its predecessor's acknowledgements once, and later ones were taken again. Nodes gave clients the addresses that they had read at their own start.

## Fix

**A process counts only once both other copies have durably shut out all its predecessors.** The ballot has a roster, with a start number for each copy. A start asks both peers for theirs, stores a higher number, claims it at both, and only then takes its target.
Whatever a joined copy says bears its number. A lower one is answered with `Superseded`, and that node ends and marks its folder, so that the service manager cannot start a duel.

- A start learns the third copy's number from each answer, and begins again if one rises. Otherwise a copy that is replaced later could claim at the wrong process.
- A claim must echo a token from the peer's last answer. A dead process's late claim could otherwise shut out the live one.
- Answers carry the roster as it is on disk, so a number that a crash takes back is never passed on.

| Option | Verdict |
|---|---|
| A random id for each folder | Ids have no order, so a peer that is replaced later cannot choose. A backup has the same id. |
| Count disks as well as starts, and refuse a disk that was replaced | It keeps an old host from taking its place back when it boots. But a backup from before any refill could never be restored, and an old disk must catch up. |
| **Count starts** | The last to start wins, as an old disk. Two replaced hosts that boot together are two old disks at once, which was never survived. |

A node states its address when it calls a peer. Whenever a link comes up, each end gives clients the address of the process at the other, and drops their directory connections so that they ask again.

A model that tested this fix found two mistakes in it.

| Find | Cause | Fix |
|---|---|---|
| `fix4-clients-sent-to-dead-address` | The address was noted at each call, so the last caller's stood although the link went to another process. | It is noted as a link comes up, in either direction. |
| `fix4-rivals-end-each-other` | Each shard is claimed by itself, and losing one ended the node. Two processes that started together each won some, and both ended. | A claim says when its process started. One that loses to an earlier process restarts and claims again, so only the earlier ends. Safety does not rest on those clocks. |

## Commands missed a replacement that had moved

A model testing the operator's tools found `admin-stop-misses-moved-replacement`. A command took every address from the first node to answer. If that had no link to the replacement, `status` called it down, and `stop` took the refusal at the old address for its end, and exited with 0.

A command now looks for each node that does not answer (`client/moved_nodes.hpp`). It asks the nodes that share a shard with it, and those of its own addresses that the directory does not list. It takes an address only once the node has answered there.
`stop` calls every node as it begins, since nobody is left to ask after the exit.

| Option | Verdict |
|---|---|
| Prefer the cluster file | That may be the stale one, and `--connect` has none. |
| Ask the peers with `Describe` | Each dead node would make its peers load the whole plan. |

Protocol 3 gains the question `FindNodes`. A stop makes one more call to each node, and a silent one can put the exit off by 2 s. Both `MovedNode.*` tests fail without the search.
Publishers, subscribers and the page do not search, and a suspension does not wait for the search.

A model that tested this found `stop-misses-paused-moved-node` and `drain-misses-moved-node`.

| Find | Cause | Fix |
|---|---|---|
| `stop` exited with 0 while the replacement was paused | An address was dropped unless the node answered there. | The search keeps every address that it hears of. After the listed ones, `stop` calls these too, and a node has ended only if all refuse. A silent address in the cluster file, which no peer has put a name to, counts against every missing node. |
| The same with `--connect`, for a moved node with no shards | It has no links, so no peer knows its address. | It cannot be told from a dead one, so `stop` names it, points to `--cluster` and exits with 2. A link kept only for its address would be exact, but such a node has no worker to keep one. |
| `drain` called the old address | It gave its order before any search. | It looks first. |

So `stop` now exits with 2 where it cannot know: under `--connect` while a node with no shards is down, and if a stale cluster file names a silent host while a node is down. A silent neighbour delays `drain`'s order by one timeout.
`MovedNode.MayStillRun*` and `MovedNode.CanBeDrained` fail without these fixes.

A model that tested that change found two more. Both came from `stop` getting the cluster file's addresses without their names, which it now gets too.

| Find | Cause | Fix |
|---|---|---|
| `fixb-stop-calls-dead-node-running`: a dead node was named because something silent had another node's old port | A silent address counted against every missing node. | It counts against the node that the file gives it to, and any that the file lacks. With `--connect` it still counts against all. |
| `fixb-stop-misses-moved-spare`: a moved node with no shards ran on after exit code 0 | As many addresses as nodes were taken for a cluster file. | Only an address with that node's name speaks for it. |

`MovedNode.WhatIsSilentAtItsOldAddressIsNoOtherNodeWithShards` and `MovedNode.MayStillRunHoweverManyAddressesComeWithoutNames` fail without them. A rejection by another federation is not taken for an end, since it comes before any proof of who sent it.

The second find's stale cluster file became `stale-file-misses-moved-spare`. The file and every peer gave the old address, which refuses, just as for a dead node. Exiting with 2 for both would fail every `stop` until a dead spare is replaced.
A node with no shards now states its address to the copies of the shard that decides stops (`node/herald.hpp`), and the search asks those. It does so as it starts and every 10 s, since a peer that restarts forgets. A lasting connection would take a seat at those three nodes for every spare.
Protocol 3 gains the question `StateAddress`. Both `MovedNode.WithNoShards*` tests fail without it. The tests of a node that nobody knows of now give it a file in which it reaches no peer, and expect what they did. Such a node is still missed if the operator's file is stale too.

The first of those fixes went too far, as a model that tested it found (`fixg-stop-misses-paused-spare`). A node with no shards had moved to the address that a stale file gave to another, and was paused, and `stop` exited with 0.
No peer speaks for such a node, so paused there and dead look alike. A silent address now counts against every missing node with no shards again, and only those with shards are cleared.
`MovedNode.MayStillRunIfItHasNoShardsAndIsSilentAtAnothersOldAddress` fails without that. The test of the first fix had a dead node with no shards, and so expected the guess. It now has one with shards.
The cost is that a dead node with no shards is named again if a stale file has a silent address.

## Cost

A start needs a sync of its own and one on each peer, so a peer whose disk stands still holds it up. Format 3 adds the roster, and the copies' messages and the greeting changed.
A node that shares no shard with the replacement still gives out the old address until it restarts.

## Tests

`Rivals.*`, `Trust.AReplacementElsewhere...`, and `tests/spin/roster.pml`, which finds two majorities if one claim is enough or rosters are not exchanged. The model leaves out logs, tokens and starts that overlap. `RandomRivals` lets two hosts take turns as one copy, among restarts and cuts, with the shipped code. The whole-system simulator has no fourth process.

## One node answered for another

A model testing the operator's tools found `stop-misses-spare-at-listed-address`, in 7 of 96 random moves. A node with no shards moved to an address that the directory had for another, and `stop` exited with 0 while that other ran on.

**Cause.** Whoever answered at a node's address was taken for that node, so nobody looked for it. `status` showed the wrong node's answer too, and `drain` gave it the order.

**Fix.** `canvass` takes an answer only from the node that was meant, except for calls to exit and to seeds. The search follows up the node that it met instead, and a cluster file's address that is listed for another. An order goes only after a call that changes nothing, since with keys it is sent before the greeting is read.

**Cost.** One more call for each order of `drain` and `restart`. **Tests.** `MovedNode.IsNotMistakenFor...`, `MovedNode.MayStillRunIfItIsSilentAtAnAddressThatIsListed...` and `MovedNode.IsNotDrainedInPlaceOf...` fail without the fix.

**Open.** A model testing the fixes from outside found `drain-misses-swapped-spare`, in 6 of 6 drains. After two nodes with no shards swap addresses, `drain` exits with 2. Before the fix above it drained the wrong node.
It surveys only the node and those that share its shards, so here it has no witness to ask, and the cluster file's address is a listed one. No fix was tried: such a node needs no drain.

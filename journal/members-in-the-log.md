# Members in the log

**The problem.** Places and vacancies let a shard of three replace a copy, but their rules count to three, a copy that changes hands leaves the shard on two disks, and no shard can grow. The design that is to replace them is joint consensus, with a restart rule for disks that may be old or empty. `tests/spin/members.pml` is its model. The product has its restart rule and its rosters, for [five copies](five-copies.md), which [move by places](moving-five.md). Joint consensus is not built. What it would still add is a move of three copies that outlasts a crash, and a change from three to five with no stop.

## What the model changed

| The design said | The model showed | Now |
|---|---|---|
| A start has its claim stored, and then asks a second time for its target. | We planted one round as a fault, and it held. Once every acknowledgement carries the claims that its sender knows, a peer that has answered cannot help a forgotten acknowledgement to a commit. Without those it fails at once, with three copies too. | One round is enough. |
| A start goes by the members of the best log among the answers. | The proof works for any log that is as good as every answer, and the model holds with the copy's own, after it has caught up. Going by what its disk had at the start fails. | The rule needs no members in an answer. They are still needed to find whom to ask. |
| A start reads R = min(N, N - W + 2) disks of each set. | Its own disk matters only if it is the old one, and then it is no evidence. | It hears enough *others* to meet every majority. A learner therefore needs only two of three. |
| Each further empty disk raises R by one. | We first read that as "empty disks do not count", which holds if disks are old or empty, but never both. A model that attacked ours allowed one of each: the empty copy joins on the old one's answer, and then the old one on that. | An empty copy needs one answer more, unless the set has no more to give, or the usual number have joined. |
| Nothing of a removed copy's name. | If it deletes its log and is later given a copy under the same name, it and one backup revive the old members. | A copy that is added gets a name that was never used. |

We expected two replaced hosts that run on, with the leader that missed both claims, to make a majority of five. They cannot, since the second of them stored the first one's claim, and its acknowledgements carry that.

Three early violations were the model's own: an earlier process that forgot its term, its log, or the claims that it had stored.

## What is checked

All of five copies with every fault did not finish, so there are ten shapes, each with few candidacies and a chosen loser. They hold in 0.05 to 2.8 million states each, and about a minute of one core in all. Each of 17 planted faults is caught.
A model that attacked ours planted seven more. One showed that no shape had two elections during a change, and that shape is now here. One survives: beginning the next change before the final entry is committed, which may be safe.

| Shape | States |
|---|---|
| Five copies, an election and a lost disk | 0.28 M |
| Five, a leader that loses unsynced entries, and a replaced host that runs on | 0.05 M |
| Five, one old and one empty disk, and their hosts | 2.3 M |
| Five, a former holder's disk beside an old one | 2.6 M |
| Three, two elections and every fault | 1.6 M |
| Two leaders that remove different copies | 1.6 M |
| A removal and then an addition | 0.5 M |
| Two of three replaced at once | 1.5 M |
| Two elections while two of three are replaced | 0.07 M |
| Three to five | 2.8 M |

It does not check progress, an ordinary restart that runs the rule on a sound disk, backups that have run elsewhere, or trimming. One limit is known by reasoning alone: a majority of members that were *removed* can found a second shard, if one is stale, one is put back from a backup, and one is replaced under its old name. That is two lost disks at once, though no operator would see it so.

## How to build the rest

1. Give a member a name (node, and the index of the entry that added it), and key the roster, the starts and the endings by it. Make `CopyId` a slot that the latest `Members` maps to a name, and put the name in the envelope in place of `ends`.
2. Flag `Members` records in the entry's header, so that the consensus sees them without the runtime. Keep those before `first` in the state file, and send them with `Append::skip`. Thinning keeps them. Truncating must go back to the earlier ones.
3. Turn each majority into one of both sets. They are all in `Election::make_a_majority`, `Leadership::advance_commit`, `Leadership::supported_at` and `Recovery::choose_peers`.
4. Replace `Filling` by a learner that the ordinary feeder serves, and `Mover`'s calls of `evict` and `name_holder` by one change of members. Dropping a silent voter after 3 s replaces the vacancy.
5. `Locator`, `Announcer`, `status`, `verify` and `change` go by `Places`. Give them the latest members and their position instead, which orders accounts as places do.
6. Open an earlier ballot as members: each place's holder, without a vacant one. Its leader then logs them once.
7. Redo `witness.pml` for sets that change. That is the largest unknown, since a tried backup may have changed its members too.
8. Then delete `vacancy.*`, `places.hpp`, `filling.*` and `Census`. That should close `one-crash-in-a-move-stops-shard`.

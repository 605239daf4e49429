# Moving five copies

**The problem.** [Five copies](five-copies.md) could not move. A dead node's copy was never made again, and no node could be retired without a stop. An empty disk also needed all four others, so with two nodes dead neither could be replaced alone.

## Options

| Option | Verdict |
|---|---|
| [Members in the log](members-in-the-log.md) | It is the whole cure, and was not begun. It renames every copy in the rosters, the witnesses, the envelope and six tools, must open earlier ballots in mid-vacancy, and has no model yet for backups that were tried under other members. We judged that it could not be made clean in the time that we had, and half of it would be a second mechanism. |
| Vacate a silent place after 3 s, as among three | A copy that was only paused would need three others to come back. Among three that price buys a restart beside a dead node, which five have anyway. |
| Name a new holder with no vacancy | The former holder deletes its log on hearing of that, so the last commits would be on two disks. |
| **The same three steps, with a majority for "both", and only once a node has offered to take the copy** | Taken. `Vacating` and `Mover` serve both sizes. Nothing new is stored. |

Among three, safety rests on a vacancy being known to whoever restarts. Among five no start is excused by one, so places only say whom to ask. A new holder is an empty disk, and the restart rule has to be safe whatever the places say.

## What it took

| Gap | Now |
|---|---|
| An empty disk needed all four others. | Three that have *joined* will do, since none of those can be the old disk. A shard that runs always has three. |
| A follower can miss a whole move. | Acknowledgements and votes carry places instead of the roster, and a leader tells each follower what it lacks. A copy with no leader asks for them, since one that cannot stand would otherwise never hear of a leader on a spare. |
| An evicted copy could claim its place back from three followers, behind the leader's back. | It waits 3 s before it asks. |
| A former holder's claim that reached one disk spreads, and could outrank a new holder that has joined. Its disk would then be a second old one, with no fault of any operator's. | An empty disk's claim counts 1,024 starts. That outranks such strays, and a disk that is so far behind its place is treated as empty, both when it asks and when it answers. |
| A stray claim on the one absent peer ended a later process that had missed it. | A claim that counts as many starts as its own cannot be a successor's, so the copy claims again. |

## What the model and the reading found

We expected three joined answers to be plainly safe, and `members.pml` refuted that in 14 steps. A copy with an old disk has its claim stored by P. P is then wiped, and joins on three answers that came before that claim. The claim is now on two disks only, and the replaced host can commit with P and a leader that missed it. The fourth answer had hidden this, since it came from the claimant itself.
The model had not voided the answers of a copy that has started again. The product does, but not if it learns of that start just as it becomes the writer. So an answer now sets the target only if it also shows the claim.

Reading for that found a second hole, in five fixed copies. Once a start had its target, a peer that was wiped could lower it with an empty disk's answer. Such a peer now sends the start back to all four, and any other choice of peers begins the target afresh.

## Three copies still stop for one crash in a move

We tried on paper to close [that](../tests/known_issues/copies/one-crash-in-a-move-stops-shard) with places. The new holder could join on the leader's word alone, if the former holder stored its own eviction and the naming in the follower's stead. But the crash may be the leader's. The follower may then lack what the leader committed with the former holder, which has stopped. So the former holder must vote until the new one does, and that is joint consensus.

## Evidence

`members.pml` holds with the joined rule in 2.4 million states, and with a former holder beside an old disk in 2.6 million. Three more planted faults fail it. It has no places: that those agree is checked only by the random test and the simulator.

Three variants of the consensus's random test move five copies about ten times a seed, while up to two disks are lost. No seed has lost an entry. The first 33,000 had ten stalls, each with three of the five copies out at once:

| Cause | Now |
|---|---|
| A naming outlived its leader on a backup alone, and the test did not start the node that it named. | It does, as a node would. A backup that was tried out is replaced, as the manual says. |
| A backup had heard a bench's claims for empty disks, so sound disks counted as replaced, and most as empty. | The shard halts and asks for a vouch, which the test gives. A vouched copy may then claim beside empty disks, as among three. |
| A copy went on saying that most disks were empty after one had joined. | It says so only while that is true. |

With those changes 18,000 fresh seeds passed. So did 6,000 with five copies that stay, and all but one of 18,000 with two or three. That one, 202320 with boot marks and heirs, [never hands the lead back](bug-lead-stays-away-on-lossy-network.md), and failed before this work too.

**The simulator** ran far fewer seeds than we wanted, since the host was full. About 1,750 with five copies that move passed, as did 2,403 with five that stay and 1,202 with three that move. Four longer runs were cut off at an unknown count. One seed in those failed: a leader aborted if it closed one place and named another in the same turn, which is mended.

Each of ten faults that we planted in the C++ fails a scripted test, but for one that lets a replaced disk claim beside three that have not joined. That claim marks the disk as empty, so the rule for empty disks then holds it back.

**On real processes**, two nodes of seven die at once and are replaced, and then two more die. A live node and a dead one are also retired. A move was not timed under the port's load.

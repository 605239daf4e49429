# A truthful vouch left a vacancy on an absent disk

**Found by** a model testing the copies from outside: `copies5-vouch-leaves-stale-vacancy`. The place of n2 was vacant, n0 was cut off, and n2 was started with `--vouch`, as `status` advised. n1 and n2 saved ten messages. Then n1's disk was replaced and n0 came back. The ten were gone, a tag was sent again with other content, and `status` was healthy.

**Cause.** No process may count in a closed place until both other disks have its claim. The vouch was an exception: it ended the vacancy on one disk. To n0 and an empty n1, that history looks exactly like a vacancy that stands, so they went on without n2.
We knew this, and had [written it down as a price](vacancy.md#the-price). The Spin model and the random test were both told not to lose a disk at that moment.

| Option | Verdict |
|---|---|
| Let the vouched copy's answer deny the vacancy | It helps only if that copy is up and answers first. |
| Never excuse a peer beside an empty disk | Every disk that is lost in a vacancy would need an operator, and a backup would still lose the messages. |
| **A vouch ends no vacancy** | Taken. |

**Fix.** A vouched copy that is told that its place is closed recovers like any other. The vouch remains as evidence that its log counts, also beside two empty disks. The code that let it choose a number with no claim is gone.

Reading predicted a second way to the same loss, and a test showed it. A claim reaches one peer, and the node is then started with a vouch. It went on under that claim, and no peer objected. A copy whose ballot has an unfinished claim now recovers too.
Format 3 had no places, but it listed its own claim among its starts at once, where later formats do so only when the claim is finished. So a vouch still works on such a ballot.

`status` advised a vouch for every recovering copy, also for an empty disk, where it never did anything. A copy now says whether it needs both others, and `status` then advises only to start or replace the missing node.

**Tests.** `Vacancies.AVouchLeavesNoDiskWithAVacancyThatHasEnded` and `NorDoesOneInTheMiddleOfAClaim` each lost a committed entry before the fix. Both exemptions are deleted. The two old rules are planted bugs of `vacancy.pml`, `VOUCH_IN_VACANCY` and `VOUCH_IN_CLAIM`, and each fails it.
Without its exemption, the random test's usual 3,300 seeds did not find the loss in the old code, so the model and the two stories are what guard it.

**Elsewhere.** A paused n0, or one that crashed and was vouched for, holds a vacancy that is now true. The other limits of the random test (`begin_loss`) and of the models allow one old or empty disk at a time, which is the promise. They count a sound log that is about to be set aside as that one disk.

**Cost.** Nothing that was automatic is lost, and no format changes. A copy that returns to a vacant place after another node has died now waits until that node is started or replaced with `init --replace`, which takes longer than a vouch. So does a copy whose peer died in the few syncs that a claim takes. The status of a shard has one more field.

**The way out was shut for a node that was being retired.** A model that tested this fix from outside lost such a node beside a vacancy (`fix6-retiring-node-cannot-be-replaced`). Only a replacement now ends that wait, and `init --replace` refused every retired name. It now takes one, also if the cluster file no longer has it. That is harmless, since a retired node ends once it has no copies. Only a node that would join as a new one is still refused. `EditedNodes.ARetiredNodeCanBeReplacedSinceAShardMayStillWaitForIt` shows it.

# A backup that had been tried out outvoted two sound disks

The signs that this entry describes have given way to [one rule](witnessed-logs.md), which also ends the cases that they left open.

**Found by** a model testing backup and restore from outside: `ops-tried-backup-erases-history`. All three folders were copied, and the copies started a few times on a bench. One real node was then restored from the bench. Of 30 saved charges the ledger had 10, and `status` was healthy.

**Cause.** Logs are ranked by term and index, which assumes one history. The bench had made another, with higher terms. Its roster also had higher start numbers, so it could tell a sound process that it had been replaced.

| Option | Verdict |
|---|---|
| Distrust a log whose term neither peer has reached | One old disk and one copy that was cut off look just the same, and there that log has the only copy of saved messages. |
| Let the two that agree win | Two old disks agree too. |
| Random terms, or a hash chain through the entries | It would tell any two histories apart, though not which one is wanted. It changes every entry and every election. Not built. |
| Compare the rosters before a start is claimed | Taken. A copy stores its start number before it tells anybody. If one disk knows of starts of both others that their own disks lack, then either both are old or it has run elsewhere. |

**Fix.** `Recovery::stranger`. Nobody claims a start while such a disk is there, and the message names both ways out. A process that has joined is never one, so a vouch ends it.
The evidence must not be overwritten first: until its claim, a copy learns no start from others, and tells no process that it is superseded. The first version also took no entries or acknowledgements until then, which would have stopped a pull during a partial cut.

**Cost.** Two old disks used to catch up from a third that restarted with them. They now wait for a vouch. So do three backups that were taken node by node, with a start in between (`fixc-rolling-backup-halts`): the last one knows of starts that the others lack.

**Tests.** `Forks.DoNotOutvoteTwoSoundDisks` and `Forks.TwoOldDisksWaitForAVouchSinceTheyLookTheSame` failed without the fix. `Forks.DoNotShutOutTwoThatRun` was written with it. The find's script passes.

## Whatever the counts of starts

That fix compared only the latest start numbers. A backup passed for an old disk if either other node had since started more often (`tried-backup-with-fewer-starts`, which lost 20 of 30 charges). Benches that were started with `--vouch`, and shards of two copies, were not noticed either.

**Fix.** The ballot keeps the last 128 start numbers of each copy, whose low halves are random. `Pasts::judge` asks whether a start is among those, not whether it is lower.

- A copy takes over both peers' lists as it claims. Otherwise a sound backup would be refused once both others had been replaced.
- A vouched start claims nothing, so it tells the others a random mark (`VouchMarks`). A new start number would have let a vouched old host shut out its replacement.
- In one history, the older of two disks knows nothing that the newer lacks. So one unknown start is enough, if all the others know a start of that disk which it lacks itself, or if the one that lacks it has joined. That covers two copies, and a bench of two nodes.
- A peer is judged after the claim too, since its disk may be swapped then.
- A stranger takes no entries. Where both histories had the same term and index, it took its own entry for committed, though it never counted. A copy that has not heard both peers waits one election timeout for that.
- A report has the lists only if the asker's digest of them differs. They are up to 3 KiB, and a copy that waits asks at every heartbeat.

The first version told its own starts before they were synced. After a power loss a sound disk then lacked a start that another knew, and 2 of 1,000 `RandomFaults` seeds halted. It now tells only those on disk.
Seed 1503 then showed a restored copy taking a dead process's late mark, so only a copy that has joined takes one.

| Option | Verdict |
|---|---|
| Empty every disk that is shown to be old | It needs no lists, but destroys what may be the best log when two disks are old. |
| A list of a copy's own starts only | It is lost with the disk. |
| Accept a disk that is older than the lists | A fork would win again by waiting. |

**Cost.** A disk from before the last 128 starts of both other copies must be replaced. Format 3 has the lists, in the state's slots of 4 KiB as they were. `Hello` and `Report` grew, and `Vouched` is new.

**Left then.** A backup that was taken while its node ran, tried with only one other copy, and restored before that node has restarted, while the real node of the other copy restarts. No start of the real nodes is then missing from it, and the starts are just what they would be if that other copy had been restored, which must be survived.

**Tests.** `TriedBackups.*` and `TriedBackupsOfTwo.*`. Eight of them failed with the earlier rule; those of backups that were not tried guard against a false alarm. The known issue's script passes, and so does the first find's. Backups taken node by node still wait for a vouch, and go on with it.
`Forks.DoNotShutOutTwoThatRun` fails if a copy trusts its roster before its claim, and if no disk is judged.

## In a change, and while the third node was down

**Found by** a model testing that fix from outside. Each lost 20 of 30 charges.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `change-takes-tried-backup` | `change` ranked logs by term and index alone. | Exports have each copy's starts, and `settle` applies the nodes' rule, `judge_disk`, to the copies that have a log. | `Generations.NoneStartsFromABackupThatHasRunElsewhere` |
| `tried-backup-while-third-was-down` | A disk counted as old only if *both* others knew a start that it lacks. | Two disks that each lack a start of their own that the other knows have forked. Unless the third singles one out, both halt, since either may be the backup. | `TriedBackups.AreNoticedThoughTheThirdWasAwayThroughout` |

**Cost.** An export grows by up to 3 KiB for each copy. `change` now also refuses what would halt the nodes: two old disks beside a newer one, and a disk that is older than the lists.

## A trial of two copies, and one under an earlier release

That fix left three cases. Each lost 20 of 30 charges. We had thought that the first needed a mark in the entries, and that the second looked like a backup that was not tried. Both guesses were wrong.

| Case | What shows it | Tests in `TriedBackups` |
|---|---|---|
| `live-backup-tried-by-two`: the backup lacks no start of its own, so the real second disk passed for an old one | Two of three copies run only on a vouch. Its mark now comes with the end of that log. A disk that lacks the mark is older, if there is one history, so its log cannot go further. | `...AndTheirNodeHasNotRestarted`, `AreNoticedHoweverOften...`, `...AwaySinceTheBackup` |
| `tried-backup-after-128-restarts`: one disk has forgotten, and the other was not in the trial | The backup has starts of its own that no other disk knows. One that was not tried has none, since each claim takes over the peers' lists. | `AreRefusedOnceTheSecond...`, `AreRefusedThoughTheirOwn...` |
| Tried under b8dfaeb, and restored after its node has run under this release | It has no starts, so both others are later and have all that it committed. Yet its log is ahead of both. | `OfAnEarlierRelease...` |

The first two rules apply only to a disk with a start that no other confirms. The rules are in `judge_disk`, so `change` has them too. The six tests fail without them.

A restored disk may take entries before it has heard both peers, and would then seem to have gone further. So it first stores where its own log ended (`Ballot::own_end`). `NorOnceThatPartnerHasTakenEntries...` fails without that.

| Option | Verdict |
|---|---|
| Refuse any disk that knows a start which both others lack | It halts a sound disk whose partner in a vouch comes back old (`ASoundDiskIsNotTakenForOne...`). |
| A new mark every few seconds | What is saved before the next is unprotected, and 128 are soon used up. |
| Look for the other's last entry in the backup's log | It may be trimmed, both histories may use the same term, and a deposed leader's tail is missing there too. |
| Keep the log's end with all 128 starts | 6 KiB more do not fit the state's slot. Eight vouches of each peer do. |

**Cost.** The ballot and an export grow by the vouches and `own_end`, and so do `Report` and `Vouched`. A disk that is 128 starts behind on its own node and on one other must now be replaced.
A sound disk waits for a vouch if its partner is restored from before eight vouched starts that the third never heard of.

**Left then.** In each case a run with one old disk, which must be survived, leaves the same starts and log ends.

- `live-backup-of-two-copies`. Such a shard is tried with plain starts. Those do not say that a disk is current: a leader's backup with an uncommitted tail, restored after its disk was replaced, also goes further than a start that it lacks.
- The same with three copies, if the second node stayed down from the backup until the restore. Only the third then has the saved entries, just as a deposed leader has its tail.
- `tried-backup-restored-at-upgrade`. No disk has any start, and a higher term is what a sound disk has after one other was cut off and the third restored. After the upgrade, a backup whose log is not ahead passes too, and keeps any entry whose term and index both histories used.

A stored commit index would tell most of these from a tail. We thought that it would need a write with each commit.

## A stored commit, and a change without the third disk

**Found by** a model testing the operator's tools. Each lost 20 of 30 charges.

| Find | Outcome | Test |
|---|---|---|
| `stopped-backup-tried-by-two`, `rehearsed-upgrade-outvotes` | Already closed by the vouch's log end, above: 0 of 3 runs each. | `Change.RefusesABackupThatWasTriedWithOneOtherCopy...` covers that rule in `change`. |
| `change-without-takes-tried-backup` | One lacking disk passed for an old one, and the third could not contradict it. `judge_without_third` now refuses a disk that is ahead, knows a start that the other lacks, and alone knows its own last one. The nodes halt there too, once the third is replaced. | `Generations.NorWithoutTheThirdDiskThatWouldTell` |

**The stored commit.** It need not be the last one: any commit since the backup shows the fork. `Ballot::committed` names an entry that was committed in its own term, so every later leader has it.
A copy that has not joined tells where each term of its log ends. If that log has passed another disk's commit without it, and has a start that no other confirms, it is refused.
The commit is saved as a node leaves, and once a minute. It is dropped when the log is cut below it, since a vouch may have given it up.
The first version saved it as a copy retired. The simulated tests passed and the scripts still lost 20 charges, since `stop` ends a node without that.

This closes `live-backup-of-two-copies` and `live-backup-tried-with-dead-node` as they were found.
`TriedBackupsOfTwo.AreNoticedThoughTheirNodeHasNotRestarted`, `...AlsoAfterAPowerCut...` and `TriedBackups.AreNoticedThoughTheSecondOfTwoWasDown...` fail without it. `...WhenALeadersTailComesBack` guards against a false alarm.

| Option | Verdict |
|---|---|
| Save it with each commit | Each acknowledgement would wait for a second sync, and the last commit before a power cut would still be missing. |
| Refuse to cut the log below it | The sound disk would halt, but the other two would go on without its messages. |
| Save any committed index | An entry that was committed in a later term may be missing from a sound log with a better end. |

**Cost.** A busy copy writes its ballot once a minute, and its acknowledgements wait for that. A node that leaves waits up to 0.5 s for one such write. The ballot, `Report` and an export grow.
`change --without` refuses a sound disk whose only partner is a backup from before the last start, until both have run together.

**Left.** The first two rows stay, for a real disk that has stored no commit since the backup: its node was killed within a minute, or ran an earlier release.
The commit also shows nothing if the trial has trimmed that part of its log, or used the same term at that index. Only a mark in each entry would tell those apart.

It cannot help `tried-backup-restored-at-upgrade`. All three disks were last written by an earlier release, which stored no commit and no start.
Nor do two logs that agree prove one. Say that b leads and is cut off with a tail, which a restored c takes from it, while a has the later term's saved messages. The disks then look as they do after a trial, and a must win. So no rule was built on that.

## A change without the trial's partner

A model testing the fixes from outside found `change-without-partner-of-trial`, in 3 of 3 runs. The backups of a and c are tried together, a's is restored, and `change --without c` loses 20 of 30 charges that b has. Earlier code loses the same.

**Cause, by the code.** `judge_without_third` needs a start of b that b lacks, but b was not in the trial. The stored commit misses it because the real run and the trial both began from one backup, and so both got the next term.
The trial's log is longer, so it has an entry with the index and term of b's commit, and `has_bypassed` takes that for the same entry. This is the usual case after one start on each side, not a rare one.

**Not tried,** for lack of time to test it against false alarms. Without the third disk, refuse if each of the two knows a start of a that the other lacks, and the one that lacks the real start is ahead.

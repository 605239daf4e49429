# A log counts only if another disk witnessed its writer

**The problem.** Logs are ranked by term and index, which assumes one history. A backup that was tried out has another, often with higher terms.
[Five signs](bug-tried-backup-outvotes-two-disks.md) were added one by one to notice such a disk, and a disk with no sign was trusted. Four scripts still lost 20 of 30 saved charges: a shard of two copies, a trial with a dead node's backup, a trial under an earlier release, and a change without the trial's partner.
In each, the disks looked just as they do after one old disk is restored. So no further sign could end them.

| Option | Verdict |
|---|---|
| Know a folder by its files' identity | It misses block snapshots, and refuses a folder that was only moved. |
| A `restore` command | A raw copy bypasses it. |
| Unique terms, or a stored commit | They show that there are two histories. They cannot tell the last batch before a kill from a deposed leader's tail, so they do not show which is wanted. |
| Ask for proof that a log is of this history | Taken. |

## The rule

A process has its random start number stored by both peers, or by one if it is vouched for. It then names itself in its ballot's `wrote_as`, and only then writes its log. No real disk knows a start that was made on a bench.

| A log | Outcome |
|---|---|
| Another disk knows its writer, or no other has ever been written | It counts. |
| It is unwitnessed, and not ahead of one that counts | It is set aside and refilled. Catching up would keep any entry whose term and index both histories used. |
| Any other | It is refused, and no copy of the shard joins until an operator replaces a disk or vouches for one. |

A log with no `wrote_as` comes from an earlier release or from a change. It counts if a second disk holds an entry of its last term, or if it holds every other disk's last entry. Entries are compared by term, index and the time at which they were sealed.
Nodes ask each other for the entries where the logs end. An export cannot ask, so it lists the last 1,024. Both call `judge_log`.

The signs went, with the outline of terms, the stored vouches, `own_end`, and the commit that was saved each minute and at each exit.

## What the first design lacked

| Gap | Now |
|---|---|
| A disk can hear of a bench's starts without writing there. It counts when it is restored, and would be the witness of a second disk from that bench. | As a copy joins, it keeps only the starts that it has heard itself and the writers of logs that count. |
| A sound log is unwitnessed if its only witness was restored. Setting it aside at once would leave two lost disks. | It waits until the other copies have joined. That is then an ordinary wipe. |
| A vouched process that named itself at once and met nobody would be refused at its next plain start. | It takes no part until one peer has stored its mark. Alone it could do nothing anyway. |
| The lists kept the 128 highest starts, and marks are random, so a new mark could drop out at once. | They keep the 128 latest. |

## Evidence

`tests/spin/witness.pml` holds for three copies with two faults (5.7 million states), and for two copies with four (4.8 million). Each of seven planted bugs fails it.
Three copies with three faults did not finish in a minute. Nor did a first model that kept a real backup, so its backups are now the first disk or the present one.

`RandomFaults` now runs benches on any mix of backups, with plain, vouched and missing starts, and restores what their disks held at any moment. It also fails if a log is doubted with no fault that explains it.

| 12,000 seeds each | Restores from benches | Refills | Replacements by hand | Vouches | Committed entries lost |
|---|---|---|---|---|---|
| Backups never run | 0 | 1,030 | 76 | 427 | 0 |
| Backups are tried out | 18,698 | 6,221 | 2,559 | 1,013 | 0 |

Bugs planted in the C++ fail that test too. Of its 500 seeds, 69 fail with no refusal, 41 with no setting aside, 4 if a new disk inherits no starts, and 2 if none are forgotten.

We guessed that with three copies and no vouch, a backup that never ran is never refused. One of those seeds refused one, after an earlier loss of the same copy's disk. The others may then have forgotten its writer, so it is refused if it is ahead.

## Cost

A start saves its ballot once more. Kills, power cuts and wipes alone never left a log unwitnessed, until a start in a [vacancy](vacancy.md) came to have one witness. A sound disk now waits for a vouch, if it restarts, in three cases that look exactly like a trial:

- The shard has two copies, and the other is restored from before this one's last start.
- It was vouched for while the third copy was away, and the second disk is lost or restored before the third has heard of that.
- At the upgrade, it alone has entries of its last term, and lacks another disk's last entry. A clean stop avoids that.

Three backups that were taken node by node used to need a vouch, and now go on.

## What lies beyond it

- **Two disks from one bench** witness each other. They look exactly like two real disks beside a tried one, so the real third was set aside unless it was ahead. The signs halted there, and [so does the rule now](bug-twin-backups-erase-sound-log.md).
- **A trial under an earlier release, if the real disks have saved nothing since the backup.** It holds their last entries, as a new leader's log does. Nothing saved is lost, but what the trial added is kept.
- **A snapshot of a running machine's memory** goes on as the same process, with no start to tell it by.

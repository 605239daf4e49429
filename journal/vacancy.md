# A dead copy's place is given up

**The problem.** A copy that restarts must hear from both of the others, since its own disk may be old. So with one node dead, one more restart halted a shard until an operator came.
No protocol ends that wait in general. If A and B commit an entry that C lacks, A dies, and B returns from a backup, then B and C look as if the entry had never existed.
But while B and C both run, they can make sure that it never comes to that. The code is in `replication/vacancy` and `replication/recovery`.

## Who agrees, and how

| Option | Verdict |
|---|---|
| Raft's change of members | The restart rule would have to wait for copies that may never have been members. |
| A record in the log, in force once it is committed (ea2f285, and our first plan) | Between the commit and the moment when both have stored it as committed, the follower may elect the silent copy and commit with it. The leader's disk would then excuse a copy that has entries of its own. |
| **Both ballots close the place, and then call it vacant** | Taken. The fence comes first, on both disks and in one term. The consensus still adds no entries. |

A place is a start number, a stage and a holder, and the greater of two accounts is the later. So there is no second consensus, and no version on each frame: a claim ends a vacancy because it is a higher number.

To the consensus a new holder is a replaced disk. Safety never rests on there being one name for a place. It rests on the claim, which both other disks must store.

## What the model found

Each of these was in our design, and lost a committed entry in `tests/spin/vacancy.pml` or in the random test.

| Gap | Now |
|---|---|
| A former holder that knew of its successor still answered for the place. | A report that names another holder is void. |
| A naming reached one disk, which was lost. The former holder returned, and then a backup brought the naming back. | A claim outranks a naming that counts as many starts, and a new holder claims only once both disks name it. |
| We first ranked places by how often they had moved. A claim that was stored on an old disk then outranked the truth. | Only a log's witnessed writer changes its places, and only such a disk lets a claim end a vacancy. That also keeps a bench's places off every disk that counts. |
| A sound disk may be unwitnessed while another is old, and was then ignored. | Only a disk that counts can assert a vacancy, but any can deny it. |
| A new holder's empty disk and a backup together excused the one sound copy. The model vacates only one place, so the random test found this, in 5 seeds of 30,000. | Beside a disk that has never been written, the other copy must have joined or been vouched for. |

Two rules are there only to end deadlocks that the random test found. A disk that is known to be old takes any claim, and a copy that has had its place before need not be named by both.

## The price

- **A copy that was only paused or cut off needs both others to come back.** If one of them dies first, it waits for that one or its replacement, where it used to stand in. No rule avoids that: the dead one may return, and find the other restored from a backup that has the vacancy.
  That is why the wait is 3 s, longer than the faults that usually pass.
- **A vouch does not end that wait**, for the same reason. At first it did, and [one lost disk then lost saved messages](bug-vouch-leaves-stale-vacancy.md).
- **While a place is vacant, a start has one witness**, as in any shard of two copies.
- Two failures within 3 s still wait for an operator. So does a power cut after which one machine stays dead.

Each step saves both ballots. At first a commit waited behind that, as behind a vote, and a test of a guard's lag found the extra sync. A ballot that is new only in its places is now saved beside the commits, and acknowledgements do not wait for it.

## Evidence

**Spin.** Four machines, start numbers, one vacancy, one naming and two faults hold in 11.5 million states, in 40 s. The faults are restarts, vouches, wipes, backups from any stage of the move, and tried backups. Each of 13 planted bugs fails it.

**Random faults.** Two more variants of `RandomFaults` give up a place after 60 or 100 ms, and give it to another machine at random. Former holders thaw, and disks are lost in mid-move. A seed has about 8 vacancies and 5 namings.

Of 6,000 fresh seeds, none lost an entry or broke an invariant.
Of four bugs planted in the C++, 500 seeds caught a missing fence and, in one seed, an empty partner. They missed a skipped catch-up and a copy that takes its own word, which only Spin catches.

One seed in some thousands ended with no loss but no progress, in a corner that is older than this design. A bench's start number has reached the others' rosters, two disks are empty, and the vouched third is told that it has been replaced.
The heir's changes moved two of the usual seeds into that corner. A copy now says if its own disk and the third are empty, and the vouched one then joins above that number.

As many seeds stalled for another reason. An empty disk forgot fruitless hearsay only if that named another holder than its own ballot did. A false account that named the planned holder thus outranked the truth for good. Now it forgets that too.

## Stalls that were traced

None lost an entry. Each fix has a test in `Vacancies`. The seeds are those of 541f04e3.

| Seeds | Cause | Now |
|---|---|---|
| 74, 900921 | A former holder's claim had reached one disk, and outranked the naming. Any disk could deny a vacancy, so a copy that restarted waited for a dead machine. | A vacancy stands on the word of a peer that has joined, since no claim counts without that one. The stray claim then spreads, and the leader vacates the place again. |
| 903852 | Hearsay of a holder was kept for good if that holder had answered once. | It is forgotten after the same silence as any other. |
| 9050 | A new holder counted its own empty disk as a lost one until it had claimed, and could not claim while it counted two. It asked for a vouch. | It leaves its own out once both peers call its place vacant. |
| 28851 | A start in a vacancy has one witness. A vouched copy filled the place and inherited no starts, and then that witness died. A sound log was refused, with no disk lost. | A vouched copy stores the start of each joined peer that answers its mark. |
| 501670 | The test was wrong. It let a former holder's own disk keep the named one from starting. Nodes move copies only on the word of one that has joined. | The test does the same. |

Seed 8757 passes with the first fix. For a while the test replaced such a backup by itself, which hid the stall. It now does so only for one that was tried out, which the manual tells an operator to replace.

Three other cures for the first row were thought through and not built:

| Option | Why not |
|---|---|
| The joined peer raises its naming above the claim | That is a naming on one disk that outranks a true claim, which the model's `FINAL_NAMING` and `ONE_NAMING` show to lose an entry. |
| The copy with the claim takes it back | A report can be stale, and places that go backwards cannot be passed on in any order. |
| Closing a place skips a thousand starts | A stray claim that is made during the vacancy skips them too. |

We expected the model to fail if a peer that has not joined could overrule a denial, and it does not: either that peer's disk is current, or the asker's is. It would not help, though. The copy with the vacancy still cannot tell whether it is the old one, so seed 14500 waits for a vouch.
Seed 34050 is open too. A vacant place's disk held a claim that its maker then lost to a backup, and later used it to shut that copy's next process out. Letting a new holder lower its roster could drop a fence that a peer relies on.

With these fixes, 2 of 30,000 fresh seeds with moves stalled, one in each of those two ways. Another 16,000 passed, half of them with heirs, where the test now also waits for the lead to go home.

# A host's memory shows that its disk is current

**The problem.** A copy that starts must hear from both others, since its disk may be old. [Vacancies](vacancy.md) cover a restart 3 s after a neighbour's death, and nothing covered the first 3 s. On real processes of 0.4.0, a node that restarted 1 s after another had died halted two shards until the dead one was back. So did a kill of every process after which one stayed dead.

**The decision.** A copy that has joined keeps a *boot mark* on tmpfs: digests of the ballots that its disk may have, its synced position, and its files' birthmark. It writes the mark after `Log::poll` and before anything is sent or committed. A disk that bears the mark out has all that the process promised, so the next process may go on under the same start. To every other copy that is a pause, and pauses were safe already. The code is in `replication/boot_mark` and `folder/boot_marks`.

## Options

| Option | Verdict |
|---|---|
| Trust any intact disk, as etcd and TigerBeetle do | A backup that is put back is intact. |
| A witness that stores no payloads | It cannot tell whether its last position was committed, unless each commit takes a second sync. |
| Resume at once whenever the mark holds | A new start is what shuts out a replaced host, and gives the log two fresh witnesses. So the mark is used only after one peer has answered and the other has been silent for an election timeout. |
| Resume with a new witnessed mark, as a vouch does | That start would have one witness, and one lost disk would then get a sound log refused. Going on as the last writer keeps both. |
| The state file's serial in the mark, as first designed | Two runs of one writer can reach one serial with different ballots, and the consensus cannot see the serial. Digests need no stored field, and the consensus's own random test covers them. |
| A file for each folder's path, as first designed | A run of the same node from another folder would leave it valid. The file is named after the federation and the node instead, so any such run on this host voids it. |

## Traps, and what closes each

| Trap | Closed by |
|---|---|
| A copy of the folder resumes, is tried out, and is put back under a writer that the real disks know. | The birthmark and the path. |
| The mark is restored with the disk. | It must be on tmpfs, and holds its own inode. |
| The machine goes back to a snapshot of its memory, perhaps while the node is down. | The mark holds VMClock's marker. Without that device the advice is now to reboot. |
| An old disk runs for a moment and stores a peer's claim, and then the current one is put back. | A mark that is not borne out is erased. |
| The process dies between two stores. | A flag is cleared first and set last. |
| The copy has claimed a new start that only one peer has. | The mark is erased as it claims. A neighbour's death in those few syncs still takes an operator. |
| Two snapshots with a vacancy must give the third copy half a second. | No copy resumes beside a vacant place, so that rule is as it was. |
| A doubt about a torn write ends with an operator's restart. | A resumed copy keeps it. |
| A node sweeps the marks of a folder that it cannot find, which is only another container's. | The file lists the device and inode of each directory above its folder, and the folder counts as deleted only if the nearest one that is left is among them. A mount namespace's number would not do, since the kernel reuses it. |
| A forked child keeps the lock through the mapping. | `MADV_DONTFORK`. |

**What stays open.** A copy of a folder is vouched for on another host, commits with one peer while the other never hears of it, and dies. If the original is then started on its unrebooted host beside that other peer, it resumes, though it is old. A vouch claims no start, so nothing can tell. The manual lists it.

## `recover`

A power cut loses the marks, so a vouch is still needed if a node stays dead. `tagwarden recover --without NODE` gives it to the running copies, as a change of role inside the consensus. Unlike `--vouch`, it is refused by a copy whose mark or peer shows that its disk is old, and it names the process that it surveyed, so it cannot reach a disk that was swapped meanwhile.

## A third site

A node with `leads = false` never stands, is never named heir, and replays nothing. It may hold the best log, so another copy must fetch that.

The design had every refused candidate fetch. We built that first, and `Streams.CatchUpIsPacedButGains` failed: a copy that came back from a cut pulled from a follower, unpaced, beside a live leader, and got 663 entries in 100 ms where the limit is 500. Now a voter offers its log only if it has no leader and cannot stand itself. That also replaced the special case for pinned shards.
A copy that skips ahead as it fetches lacks entries for a while. It used to stop canvassing then, which would have ended the fetch for good, so it now canvasses without standing.

## Evidence

`replication.pml` with `MARKS` holds in 8.5 million states, and fails if the mark lacks the position or the ballot, is written late, or is rewritten from a disk that does not bear it out. The consensus's random test has hosts that stay up through crashes, with old, empty and tried disks under their marks, and ends by killing one copy and crashing the others. The simulator keeps marks through kills, loses them with the power, and gives a fifth of its clusters a third site.
Each of 14 faults that we planted in the C++ of the mark and the third site fails a scripted test. One needed a new test for that.
`SecondFailure.*` runs the rows on real processes while a client charges, and checks the ledger.

Three process tests used a kill to stand for a power cut, and expected a wait. They now lose the marks too, and expect what they did.

A node that replaces its own process still hands down a digest of each log, which does the same job at once and needs no tmpfs. The mark could replace it.

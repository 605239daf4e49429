# The spool's record only grows

## The problem

The spool overwrote what it had sent with one federation's answer, and then trusted that. It kept only its last sign. It trusted SQLite's indexes, and needed free room to send. Six bugs came of those, so the file got a second format.

## What is sent

Messages and sign-offs are one sequence. A session is a stretch of it that only grows, so its count means the same in any backup. The spool asks its sessions from the newest back, and goes on after the first that has saved anything. That is nearly always the first that it asks.

| How to know whether a sign-off was saved | Why not, or why |
|---|---|
| Send the last sign at each connection | A sign-off needs a seat, so each repeat is a shift that never was. |
| Ask the shard whether the holder has a seat | It is a new request, and cannot tell two shifts without moves apart. |
| A session for each sign-off | 3,000 vehicles with 21 shifts a week would keep 126,000 sessions, and a shard has room for 65,536 of one owner. |
| **Record which item of the shift's session it is** | Chosen. The shard counts items already. |

Tries that save nothing share a session, or a long refusal would use up the reserve. Another copy of the federation may have any number of items in such a session, so its sign-off goes in a new one.
A message that is set aside ends its session. The last session that saved anything is never closed, since nothing else could show a rollback once all is pruned. So a retired spool leaves at least one session at its shard.

## The file

| Option | Why not, or why |
|---|---|
| Read by primary key, and check the sequence | Nothing is silently wrong, but most damage still ends the spool: 205 of a tester's 240 flips did. |
| A log of our own | It needs its own atomic commit and reuse of room, on a full disk too. |
| **SQLite, with rows that describe themselves** | Chosen. A malformed file is rebuilt from a scan of its pages. All but messages is kept twice. |

The head says which records exist. So writing the old head again undoes a commit that failed and reached the disk all the same.

## What was run

Each bit in or near the used bytes of a spool with 100 moves was flipped, 64,224 in all. None was silently wrong, and none cost more than one move. The 30 that raise the format's number had the file refused as a later version's.
The sweep found two wrong guesses. A header that says "read-only" lets `BEGIN EXCLUSIVE` succeed, and one that turns on auto-vacuum passes `integrity_check` and fails at a commit.

The random test compares all messages and signs after each flush, amid failed syncs, restarts and restores of any earlier state.

## Costs

A spool takes about 160 KB when it is empty. A message has 33 more bytes of header, and no session's name or index entries. Opening reads the whole file once, and a repair holds it in memory.
A spool on a stamped port sends an item every 2 s. One that is signed off asks once a minute.

Migration needs [some room](bug-spool-full-disk.md). It cannot raise a bound that format 1 had lowered. Format 1 kept no record of a sign-off that was sent, so the first repeat of it, or a restore, makes one empty shift.

## Not done

A change that renames the port leaves the file's unsent moves waiting for the old name, and nothing is lost. The counts survive the change, so the file could go on under the new name. But the nodes do not tell a client of former names, and a file that took any name could bill a mistyped port. Flush first, or rename the port back, as `Spools.MovesForARenamedPortWaitUntilItHasItsNameBack` does.

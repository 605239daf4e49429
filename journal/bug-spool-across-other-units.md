# Other units or numbers stranded a spool's moves, or changed their meaning

**Found by** models testing the clients from outside (`fix6-renamed-enumerator-strands-spool`, `clients7-spool-encodes-names-by-old-numbers`).

**How it showed.** After a change that renumbered an enum, a spool went on confirming moves and could never send them. And if the file had no message, `publish --spool` encoded `drop` by its old number, which was billed as `scrap`.

**Cause.** The file kept one set of facts for all its messages, and did not know by which a payload had been encoded. It could only refuse the whole port or take it.

**Fix.** The file lists eras of messages, each with the facts that the program declared and those that the port was known to have. `Translation` converts a message as it is sent, so a restore to before the change gets the old numbers. The command reads the facts for each line, and declares them if the line gives its enums by name.

| Option | Why not, or why |
|---|---|
| Refuse new moves once the port differs | A vehicle takes moves before it can hear of the change. |
| Rewrite the kept messages at the change | It needs room for all of them, and may lose precision that a restore needs. |
| Translate bare numbers too | A script that was updated for the change would have its milliseconds multiplied by 1,000 until the spool connects. They are set aside instead, if the change affects them. |
| **Translate what was declared, as it is sent** | Chosen. |

**Tests.** `SpoolFile.ItsMovesKeepTheirMeaningUnderOtherUnitsOrEnumerators`, `SetsAsideOnlyTheMovesWhoseMeaningIsLostOrInDoubt`, and the enum's case in `python/tests/spool_test.py`. They replace the tests of the refusal.

**Elsewhere.** A rebuilt typed program could not open its file, and now can. A renamed port [stranded its moves](bug-renamed-port-strands-spool.md) too.

**Cost.** The spool's format 2 has one more record. A file without it opens as before.

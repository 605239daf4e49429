# A host's shortage of memory quarantined a sound federate

**Found by** a model that checked clients' records under faults, once [the halt](bug-shortage-halts-a-copy-for-good.md) was mended. A leader had 16 MiB to spare, and a federate had 40 MB of state. It stayed quarantined after the limit was lifted.

**Cause.** Any exception in a save was charged to the federate. So was any in a replay, which quarantined it as a short node took over.

**Fix.** A snapshot that meets `std::bad_alloc` is left to a later round, and the log keeps the federate's steps. A copy whose replay meets it drops that replay, leaves the lead to others, and tries again each second. Once the shard has waited 3 s, it takes over with the quarantine, since the other federates wait too.

| Option | Why not |
|---|---|
| Halt the copy, as for other shortages | A federate that always asks too much would halt each copy in turn. |
| Release the federate once there is memory | A release can change which code runs its backlog, and that is an operator's choice. |
| Let any replay that goes well end the wait | We built this first. A follower's replay of no entries counted, so three short nodes passed the lead round for ever. |

**Tests.** Three of `Shortage` in `tests/recovery` fail without the fix. The fourth caught that endless handover.

**Cost.** If no copy has the memory, the whole shard has no leader for 3 s, and the federate is then quarantined as before. The log grows while a leader cannot save.

**What remains.** A handler whose own allocation fails is still quarantined, and the known issue's test now shows that. So is a federate that runs short as it is handed to other code or before its first snapshot, and Python code that raises `MemoryError`.

# A paced backlog and the check on holds

Simulator seed 600596 fails on b96503ba: a federate with a maxwait of zero runs a tag 6.5 ms late, "and nothing explains `recovering`".

**The history.** The shard resumes from a stop at 11.4135 s with 3.7 s of backlog, and a client's messages are stamped at that same instant. The first two entries hold about 3 MiB of values. Then nothing runs for 6.3 ms. At 11.4199 s the federate goes on through the backlog, and reaches the new tags.

**The likely reason for the pause.** `TickPacer` holds a backlog while 2 MiB or more are uncommitted. This fits the sizes, but is inferred from the history and the code; the pacer itself was not observed.

**Verdict.** The overrun is on record, and `recovering` is its true cause, since the tag waited behind the backlog of the resume. The check in `tests/simulation/hold_check.cpp` assumes that a backlog takes no time, and gives it one maxwait and 5 ms.

**Not mended.** The seed passes on later code, where nothing was aimed at this, so there is no failing case to try a changed check on. A fresh seed can still raise the same false alarm. A check as strict would extend the recovery only to the commit of entries that held 2 MiB or more, and only for tags from before the recovery.

Seeds 841297, 846107, 907834 and 910904 pass on b96503ba, and remain untraced.

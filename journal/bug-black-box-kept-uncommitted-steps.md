# The black box kept steps that were never committed

A model that stressed the operator's tools from outside found it (`stress5-black-box-keeps-uncommitted-steps`).

**How it showed.** Each of three nodes was cut off for 2 s. Each box then had 50 to 101 steps that no log had, in place of the real ones. `history` skipped real decisions, and `replay` called deterministic code different.

**Cause.** The recorder reads ahead of the commit, and drops what it has read when its `LogReader` throws `Rewound`. The reader throws only if it stands past the cut. The recorder took most entries from memory (`FreshEntries`) without moving the reader, so it never heard of the cut, and wrote the old entries once a later round covered their indices.

**Fix.** The recorder moves the reader past every entry, wherever it came from.

**Elsewhere.**

- A follower's log that is cut back, and a leader that was paused, go through the same code.
- A log that was started afresh or trimmed to exactly the entry after the last one read threw nothing either, and left no gap. The recorder now drops what is not known to be committed whenever the log no longer holds the last entry that it read.
- The nodes' answers from their logs are sound: only a leader gives them, and only up to its commit.

**Tests.** The three `black_box.Recording` tests drive a recorder over a real log. One cuts it at random. All failed before the fix.

**Cost.** None in speed or format. A box that an earlier release wrote wrongly stays wrong, since blocks hold no terms by which to tell the false entries. Read each node's folder alone to see whether they disagree.

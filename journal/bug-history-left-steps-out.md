# `history` and `replay` left steps out, and said nothing

Models that stressed the operator's tools from outside found these. All exited with 0. The shared mistake was to infer from what had been offered that it had been shown.

| Find | Cause | Fix | Test in `black_box.Playing` |
|---|---|---|---|
| `stress5-black-box-hides-logged-steps`: a federate outside the box showed 63 of its 1,256 logged steps. | The leader did not offer its log where a recorded block had any wanted federate. | It skips the log only where a block has all of them. Playback changes to a fuller block at its first entry. A federate that only part of the record has gets a `lack`, named or not. | `TheLogAddsTheFederatesThatTheBoxLeavesOut` |
| `stress5-history-omits-last-seconds`: a slow reader, or a killed leader, cost the end. | Offers were asked for once, and one that reached the present ruled out the closing `lack`. | When a logged block is gone, playback asks again, up to the entry that was last at first. The closing `lack` follows from what was played. | The two `WhatHasGoneFromTheLog` tests |
| `stress5-replay-skips-worked-off-backlog`: none of 2,000 steps was compared. | A replay began two rounds early, but a federate with a backlog or in quarantine is left out of rounds. | A label names its round's stragglers and the federates that stepped. Offers go back to the snapshot of each straggler with steps in the span. A straggler's seat counts as still held. | `ItGoesBackToAStragglersSnapshotOnlyIfThatHasSteps` |
| Read in the code: a damaged label silently ended its file. | It was taken for a torn end. | The reader looks for the next whole label, and the command names the file. | `ADamagedLabelCostsOneBlockAndIsNamed` |

Each test failed before its fix.

**Options for stragglers.** Unpacking blocks backwards until each federate has a snapshot needs no new field, and so does work on old boxes. But one federate that was quarantined a week ago would have every question about its shard read that week. The same holds for going back to every straggler. Hence the list of those that stepped. Neither option was measured.

**Elsewhere.** `--vehicle`, `--mcap` and `replay --cluster` share this code. An entry that is thinned between offer and fetch, which was predicted, is now treated as one that was trimmed. `--vehicle` gave no `lack` for a shard of which no node in reach had anything, and now does. These have no tests of their own.

**Cost.** A question about federates outside the box makes each leader sift its log for the span, as it does with no box. A straggler's steps cost a replay from its last snapshot. `Label` has new fields in format 5, and the offers have in protocol 5. Blocks of format 4 name no stragglers, so `replay` can only count those steps as not compared. Damage to the size or the magic word of a file's last block still looks like a torn end.

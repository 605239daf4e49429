# Small losses in marks and exports

Models that used the tools from outside found the first three, and the rest were read in the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A second mark of one moment erased the first note, and so did a repeat with no note (`stress5-second-mark-erases-first`). | The file is named by the time, and was overwritten. | It holds each note once, with a zero byte between them. | `black_box.Playing.EachNoteOfAMomentIsKeptOnce` |
| An export dropped messages with no fields, and empty lists (`public5-mcap-drops-messages-without-fields`). | All that was empty was stripped, so that each field had one type. | Inside a value only null fields are left out. A list that is always empty is given a type of item in the schema. | `recording.an_export_keeps_messages_that_are_empty` |
| `mark` exited with 2 beside a standby (`stress5-mark-fails-beside-spare-node`). | A node learns the settings from its copies, and took having none for there being no box. | Such a node is not counted. It still stores the mark if it has a box in the default folder. | `recording.a_standby_does_not_fail_a_mark` |
| `mark --at` took a time in the future, so a wrong zone kept nothing of the event. | No check. | Over a minute ahead is refused. | `recording.a_mark_in_the_future_is_refused` |
| A local time in the hour that repeats was guessed. | `mktime` picks one. | It is refused, and the message asks for the zone. | `base.WallTime.WithoutAZoneItIsLocal` |
| An export could be empty after a power loss. | It was renamed with no sync. | The file and its folder are synced. | `test_an_export` in `tests/syncs` |

**What is left.** A standby that has been restarted does not know of a `folder` that `apply` set, so `history --cluster` misses what it once recorded there. If no other node has those steps there is a `lack`, and `history` reads that folder if it is given.

**Cost.** Two syncs for each export. The reply to a mark has changed in protocol 5.

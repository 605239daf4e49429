# After a clean stop, `change` delivered tardy messages a second time

A model that checked its record of a loaded cluster against the promises found it, in three runs with changes. Closes `record-change-delivers-tardy-messages-twice`.

A sensor was late just before a stop, and each of its nine late messages went to the tardy handler. After any `change` the handler got them all again, under new tags.

A shard notes, for each channel from another, the tag after its last message. `change` carries over whatever a sender has sent from there on. A message that had been overtaken and was then repaid went round the code that raises that tag.
That showed only if a channel's *last* messages were repaid, since any later one raised it too. A replay had always counted them, so leader and replay disagreed. Now every message goes through `Repeats::admit`.

A folder that an earlier release stopped in that state still has the low tag, until the channel carries its next message.

Test: `Carried.MessagesThatWereOvertakenAndRepaidJustBeforeAStopAreNotTardyAgain`, seen to fail without the fix. Three forms of it passed without the fix: with a period of 10 ms, the last message is too fresh to be overtaken.

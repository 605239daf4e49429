# One timeout made a reply input tardy for good

A model that checked its record of a loaded cluster against the promises found both of these. Both came with [the fix for a dead replier](bug-replies-and-maxwait.md).
Closes `record-one-timeout-makes-reply-input-tardy-for-good` and `record-verify-faults-sound-reply-timeouts`.

## The input

A sensor with its own 20 ms timer ran 100 ms behind, and fed a reply input with a maxwait of 2 s. After one pause of 3 s, none of its messages came in order again, and `status` was healthy.

A reply input that has been silent since a timeout is closed up to the next tag at once. That counts on the second phase to wait for it, so that a live sender can get past the timeout.
But a sender that has timed out is not awaited between its ticks. If its ticks never fall on the reader's tags, nothing waited at all. The reader ran at the clock, and stayed ahead of the sender for ever.

| Option | Verdict |
|---|---|
| Close early only if the sender could answer at this tag | A dead sender with a timer would again take all the time of the other repliers. |
| A tardy message ends the silence | It mends a sender that writes, but not one that only promises silence for a while. And replay would have to agree on it. |
| The second phase waits for a reply input that was closed up to this very tag | Taken. Each early closing is then followed by one whole wait. |

**Cost.** While such a sender is dead, each of the reader's tags takes its maxwait in the second phase, as it does for a replier without a timer.

The test first passed without the fix: the simulator ignores a lag that is set before a shard has a leader.

## `verify`

It allows the early closing only where it goes on from the end of the last timeout. A snapshot does not say where that was, and the check took its floor, which can be later. So a trimmed log had one false violation for each silent reply input.
The first timeout after the starting snapshot may now begin anywhere from the input's last message to that floor.

## Tests

`Replies.ASenderWithItsOwnTimerIsInOrderAgainAfterATimeout` and `Replies.VerifyAllowsForADeadReplierWhereverTheLogBegins`. Each was seen to fail without its fix.

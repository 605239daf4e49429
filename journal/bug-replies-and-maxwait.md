# One dead replier voided all replies, and `set_maxwait` timed out its own tag

Closes the finds `order-one-dead-replier-voids-all` and `order-set-maxwait-hits-own-tag`. A model found both, testing from outside.

## A dead replier

A poll asked three voters twice a second, with a maxwait of 400 ms. With one voter's node dead, the replies that came in time were 2, 0, 0, 0 and so on.

The first phase needs each reply input known up to the tag. The last timeout had closed the dead one only through the last tag, so the first phase waited out the maxwait before it asked anybody, and the second had no time left.

Now a reply input that has timed out, and whose sender has not got past that timeout since, is closed up to the next tag as soon as that is due. The second phase waits for it as before. `verify` and the sequential model allow just this case.

| Option | Verdict |
|---|---|
| A maxwait of its own for the second phase | The tag would be held for up to 2 W. |
| Half of W for reply inputs in the first phase | It times out live senders early too, and halves the time for replies. |
| Let the planner prove that a replier speaks only when asked | It would make no message tardy, but helps no replier that has another trigger, and no stored plan. |

**Cost.** If such a sender comes back with a message for a time between two of the asker's tags, that can be tardy before its maxwait has run out. The first tag after a takeover may still lose its replies,
as may the first after the death if the sender had promised no silence up to it. A federate that times out an *ordinary* input at W still has no time left for replies, unless that connection has an `absent_after`.

## `set_maxwait` in the first phase

It is "for later tags", but `Stepper::finish` applied it after each phase. A call with 0 ms while asking timed that very request out, and `Context::maxwait()` differed from the test rig's.
The sequential reference had the same mistake, which is why it never objected.

The value now waits in `OpenTag`, a new field in format 3, until the second phase ends. A replay also follows `MaxwaitChange` records, so a log from before is run again as it was made.

## Tests

`Replies.*` in tests/recovery. Both fail on the old code.

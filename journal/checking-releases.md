# Checking releases

## The problem

Version 0.4.0 had 13 known wrong answers in the choice of code and params, and the simulator had found none of them. It shipped code only by starts, no federate had params, and it never ran `apply`.
Its one check on code was that a replay gives the logged bytes, which any code passes as long as the log names it. The tests of `apply` had one fixed federation and few kinds of fault.

With [schedules](schedules.md) there is one rule, so it can be checked.

## The checks

| Invariant | Check | The planted fault that it catches |
|---|---|---|
| Every step has the binding that its log gives. | `verify` follows `Rebind` and `Switch` notes. | A switch to another module, to other params, too early or not at all, and a snapshot that forgets a trial's end |
| Billing gives a tag one release. | The simulator prices each step and delivery by the tags that `apply` gave. | One shard's confirmed span begins 100 ms late. |
| Unconfirmed code keeps to its span, outside billing. | The same, with `apply` killed before and during each request | One shard's trial ends 100 ms late. |
| Nothing outside billing waits for a decision. | No hold names such a federate, and no overrun of one is excused by a hold. | A hold that names a whole shard |
| No start changes any code. | The outside check spoils the hosts' files before each fault. | A doctored record with an edition that nobody applied |

The simulator's faults are planted between `apply` and the shards, so the product has no switch for them. `--tampered-applies` shows all four of its checks failing within 100 seeds.

## Choices

| Question | Options | Choice |
|---|---|---|
| How does `verify` keep spans? | `history::Schedule`, or a map of its own | Its own, in 5 lines. A fault in the shared code would agree with itself. |
| What does the oracle know? | The `Rebind` notes, the decided editions, or the operator's file and tags | The file and the tags. The notes are what is being judged. A killed `apply` reports nothing, so each request to decide is noted as it is sent, and the decider's log says only which of them counted. |
| How does a blocking `apply` run amid faults? | A thread, a coroutine, or calling the faults from its waits | From its waits. A seed stays one thread, and a fault may itself be a rival `apply`. |
| Does the simulator heed `apply`'s refusal of split releases? | | No. The invariants must hold for any subset of federates. |
| What is a release? | | A module and a tariff that both salt the federate's hash. So the replay proves that the log names the code that really ran. |

An `apply` with trials takes over 3 s, which is longer than most seeds were. A seed ends its faults after 800 entries, so one `apply` would have crowded all the others out. Entries that are written during an `apply` are not counted, and a seed has four at most.
The first 200 seeds had 392 applies, of which 109 were killed, and 26 mends.

## What the first runs found

Of the first 2,600 seeds, 21 failed, and all of those were the checks' own mistakes.

| My wrong guess | What is true |
|---|---|
| Every call of billing's code, on any copy, has the final release. | A deposed leader may run a tag with the earlier one. Nobody sees that step. So logged steps and sinks' deliveries are judged exactly, and other calls only for unconfirmed code. |
| A shard that has version 2 knows of version 1. | An edition keeps only a federate's last confirmed span. Outside billing, a shard that skips a version never runs it. |
| A snapshot has every span from its second on. | A sink whose inputs have ended drops all but the last, even those in the future. Giving such a trial back then logs nothing. Only the last span is compared, and a span that was dropped wrongly shows at a step. |
| A tardy handler belongs to the tag at which its input was closed. | It belongs to the earliest tag that the federate may still process, which another input can keep far behind that. |
| A leader never waits for a module. | It has each that it schedules itself. After a power cut, one that lacks an inherited module may be elected, and then waits for the fetch or the load, and up to 20 ms more until it looks again. |

One more was older: the fleet's check took a message for tardy that was due between a sign-off and its epilogue.

Later seeds found three faults of the product.

- A held seat's federate was idle, and its schedule dropped the span of its last step. The holder then signed off at a tag in that span, and the last step ran with the later tariff. Both `verify` and the pricing caught it.
- A leader that had missed the shipping of a module began a handover at once, though its fetch took 30 ms and the span was a second away. A guard was 41 ms late.
- With modules that load slowly, a copy that was still loading one took the lead back, and its federates waited.

A wait for a module is logged with the cause `busy`. The hold check excuses it only for a module that the leader inherited, and only until that has come.

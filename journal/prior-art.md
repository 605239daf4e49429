# What we take from earlier work, and where we differ

Read for this: Lingua Franca's manual page on distributed execution and its posts on decentralized consistency. The papers on
PTIDES, Chandy-Misra, maxwait (Paladino, Li and Lee, arXiv 2601.21146) and channel counting were not opened again; what is said of
them is their well-known outline.

## The question they all answer

A process holds an event at tag g. When may it conclude that nothing earlier is still on its way?

| | Its answer | What it costs |
|---|---|---|
| Chandy-Misra | When every input has shown a later tag. Null messages keep quiet inputs moving. | A dead sender stops everyone. Null messages grow with edges, and creep round a cycle that has little delay. |
| PTIDES | When the clock has passed g by the bounds on latency, clock error and the sender's lag. | It always waits the worst case, and is wrong when a bound fails. |
| maxwait | Whichever comes first: the inputs are known, or the clock has passed g by W. A message that then comes is tardy. | The user picks W, and waits stack along a chain. |
| absent_after | One input may be taken as absent some time after the tag has begun. | A second number, which Lingua Franca adds to W. |

## Chandy-Misra

**Taken.** `forever` is this algorithm, and it is the default, because it can only be slow, never wrong.

**Different.** Nobody writes a null message. Reactions declare what they write, so the runtime knows that an output driven by a timer
is silent until the next tick, which is the lookahead that Chandy-Misra asks the modeller for. Silence travels per link as runs of
outputs. Cycles are solved from their members' next events (frontiers.md).

## PTIDES

**Taken.** Tags are tied to the clock: no event runs before its time, and a delay on a connection buys slack. W = 0 behind a long enough
`after` is PTIDES. Sensors stamp by the clock, and the clock is what lets a stamped port promise silence.

**Different.** The bounds are a ceiling on the wait, not the wait: a federate whose inputs are known goes at once. The planner does the
static analysis, but backwards from a budget (budgets.md). A stamp survives a crash, because the promise of silence is logged first.

## maxwait

**Taken.** The advance rule, W per federate, changing W at run time, and a handler for tardy messages that is told the intended tag.

**Different.**
- In Lingua Franca the violation handler runs in place of the reaction and can change state. Then the same on-time inputs no longer give the
  same outputs. Ours sees the state read-only, and corrects through an action that is stamped and logged.
- A tardy message is recorded whether or not there is a handler, and so is every timeout.
- A federate can tell "known absent" from "timed out". The difference is logged, so replay sees it too.
- A closed connection is not absence. Only an end of stream is.
- `forever` on a federate says nothing about its ancestors, so `complete` checks them.

## absent_after

**Taken.** A wait for one input, and its use for a request that is answered at the same tag.

**Different.** The wait ends at t + min(A, W), so W remains the one bound that a reader has to know. Lingua Franca orders reactions within
a tag by a dependency graph, which permits any number of rounds. We permit one, through reply inputs, because then a tag has two phases
and two log records, and the cycle check is a topological sort with one more vertex for each hub.

## None of them recovers

They assume that a process that has sent something remembers it. That is why most of this code is a log (commit-and-release.md).

# The ordering core

## The problem

The port runs 1.45 million federate steps a second, and should fit on one core with its log. That leaves about 600 ns a step. The same
code has to run in a simulator, replay a log, and serve federates whose tags have nothing in common.

## Choices

Only the chosen design was built. The others were rejected by argument, so they have no figures.

**One queue of events for the shard**, as in a sequential simulator. Rejected: a shard has no single current tag. A `forever` federate
may be minutes behind its neighbour, and the head of the queue would have to be stepped over again and again.

**A thread or coroutine for each federate.** Rejected: a switch costs about as much as the whole allowance.

**Sweeps over an agenda.** Chosen (083b0b9). Federates are numbered in topological order, and a bit says that one has something new to look at.
A sweep visits the set bits in order and runs one tag of each. A sender comes before its receivers, so a whole tick of the port is one sweep
in which nearly every federate is visited once. Alarms share pages of a calendar, so 20,000 timers at one instant are one tree node.
One tag for each visit keeps a federate with a backlog from starving the rest.

At first a visit read all of the federate's inputs. A tournament tree would make that logarithmic, but the port's widest federates get all of their
inputs at once, where the scan is the cheaper. Very wide federates with unrelated tags paid so much for this that they [got a tree after all](fan-in-and-loops.md).

As built, the port on one node takes about 0.7 cores with its log. [Waiting for memory](waiting-for-memory.md) has where that goes, and the [sequential reference](sequential-reference.md) the faults that were found.

## Timeouts

- A timeout closes one input over a range of tags, and is logged so. Maxwait, absent_after and reply inputs then need only one mechanism,
  and replay can tell "timed out" from "known absent" without knowing any frontier.
- "A sender that can run now runs first" could be had by timing out only when the agenda is empty. But then any backlog would delay every
  timeout. Instead an expired federate searches up its blocked inputs for a sender that is on the agenda or due.
- A paused host must read its sockets before it blames anyone, and the pause can fall between the read and the check. So the engine is given
  two times: now, and the time before the last read. Only deadlines up to the second expire. It costs one more turn of the loop for each timeout.
- Holds are judged by a clock reading taken just before the step. Reading it once for many steps would let one slow reaction hide the overruns
  of those after it, so the engine returns to its caller before each step that has a finite maxwait.

## A wrong guess: tardy handlers need the clock

A tardy handler's action is stamped by the clock, so at first every output that it could trigger was to have a frontier bound by the clock, with
a tick to move it. That is not needed. A message can only be tardy on an input that was closed, so the output treats that input as a
trigger one microstep removed, and the stamp is at least that. Only stamped ingress ports follow the clock.

## Live and replay share the step

`Stepper` gathers a tag, runs the code and consumes the events. The engine decides when to call it, and replay is told when by the log.
Replay routes the messages from the log and only compares the code's own, so one federate that differs cannot mislead another.

## A microstep for each tardy message

Tardy messages come in bursts, under one reading of the clock, so their handlers' actions got the same stamp. The obvious
`on(action).writes(out)` then wrote twice at one tag and was quarantined, and only during a fault. A stamp now goes one microstep past the
federate's pending actions at that time. A counter of the last stamp would have needed a field in the snapshot; pending actions are there already.

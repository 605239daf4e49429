# An outage's tardy messages quarantined a correct federate, or aborted its nodes

Closes the finds `order-tardy-burst-quarantines-for-good`, `record-backlog-quarantines-for-good`, `stress-outage-quarantines-for-good` and `stress-tardy-fan-out-aborts-nodes`.

## How it showed

Three models, testing from outside, each paused or killed a sender for 8 to 40 s.

- A reader with the manual's tardy handler was quarantined: "it would have 250001 actions scheduled", or 32 MiB after 335 scans of 100 kB. After each `release` it failed again before its first step.
- With 300 sinks on one sender, the readers' nodes died of "an entry is within the size limit", and again at each start.

## The cause

`Dispatch::route` ran the handler for each message as it arrived. The actions were stamped by the clock, so they could not run for a maxwait, or at all past a stop, and they counted against the
federate's own limit. A release handed over all that had been kept, at once. Nothing bounded what one parcel's verdicts added to a batch either.

## The fix

The runtime chooses the pace, so the pace must never take anything past a limit.

- Each federate has `Latecomers`: tardy messages that wait. They go there once the handler has 250,000 actions or 32 MiB pending, once 1 MiB of their records is uncommitted, in a
  quarantine, or when others wait already. They are shelved and snapshotted like any queue, and the snapshot's format is unchanged: a message's tag and the timeouts tell which queue it belongs in.
- A federate with no step to make gets in line. Each sweep hands out 256 messages or 1 MiB, to those whose pending actions are under the limit again.
- All actions are stamped by the clock, and no two federates of a shard get the same stamp. Waiting messages hold the outputs that they can trigger at the last stamp, which lets every pending action run,
  in a cycle too, or lies past the stop. A `Ceiling` record keeps a later leader from stamping below that.
- Stamped actions no longer count against the limit on a federate's own. A new leader cannot tell the two apart, so it takes all that are due for stamped.
- Stamps move on by a nanosecond after 1,000 microsteps. A burst at one instant could otherwise use up the rounds of a federate that answers each action through a cycle.
- A waiting message keeps its `Passage`, so its verdict is the one that it would have had. One that waits across a takeover has lost that, and is judged as if it came with the new leader.
- `verify` allows any verdict to come later. It still finds a missing one: in the next snapshot, or at a completed stop.

## Options

| Option | Verdict |
|---|---|
| Keep them in the input's own queue, as a quarantine did | `next_event` reads that, so they would run as on time. |
| One sorted queue | Overtaken messages come after later ones, and each insertion rewrote a portion of the shelf, up to 32 KiB. A list of sorted runs only appends. `insert` and `remove` are gone from the queues. |
| First in, first out | A snapshot lists them by tag, so a replay from one would meet the verdicts in another order. |
| Hold the parcel back instead | It holds up every other reader on the link, and one parcel alone can be multiplied by thousands of readers. |
| Wait when all actions are at half the limit | A federate with 200,000 long timers of its own would get no tardy message for as long as those last. |
| Stamp the portions at the first open tags | Built, landed and withdrawn: see below. |
| Hand over at the start of each sweep | The actions come before any fresh event, so a guard would have done nothing fresh until the backlog was gone. |

## What went wrong on the way

The first version held frontiers at the federate's floor, and stamped after the input's closed tag and past all actions at that time. Every scripted test passed. With limits of 0 to 4 messages the
sequential model deadlocked in 3 of 2,311 seeds: in a cycle the stamped step needed the very frontier that was held short of it. Now both are one tag, past the timeouts of all inputs, and a portion
fills the free microsteps from there. 40,000 seeds pass.

The second bounded what they add to each batch, and not what is uncommitted. No entry was too large, but 30 MB for 30 sinks were logged in a few milliseconds, and the simulated leader lost its shard
35 ms later. The sinks then got 713 messages for 300.

That version landed, and a model that read the change broke it twice (`fix3-waiting-stamp-meets-on-time-message`, `fix3-backlog-drains-256-per-message`). The first open microsteps are the very tags that others use:
an upstream federate's portion landed on the same ones, and a relay that wrote one output from both reactions was quarantined for writing twice. And they lie just past what a punctual client has promised,
so each portion waited for that client's next message: 256 a second. The first open tags had been chosen because stamps by the clock seemed to deadlock at a stop or in a cycle. They do only while the frontier
is held short of them.

## Tests

`TardyBacklog.*` in tests/recovery: four fail on the old code, and `IsStampedByTheClock...` on the version that was withdrawn. `Maxwait.TardyMessagesThatWaitForRoom` in tests/model has the tiny limits.
`Endless.ATardyHandlersActionsCountToo` demanded the quarantine. It now demands that the actions stay at 32 MiB without one.

## Cost

A verdict may be recorded later than its message came. A backlog is copied for each reader that waits, with 85 bytes a message, on the shelf. Each verdict that waited has a `Passage` of its own in the log.
A federate that always has a step to make takes no waiting messages.

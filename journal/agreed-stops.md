# A pause is left out only if every ticking shard has agreed

## The problem

Two meters with one timer made different ticks: 90 and 125 when one ran on out of a stop's reach, and 9 and 70 when its node missed the stop and started first.
The shard that decides stops logged a stop whoever had heard of it. So every other shard had to guess whether it might have missed one: by how long it had stood still, by what its timers fed, and by waits of 0.5 and 1.5 s.
[Two](bug-shards-guess-at-stops.md) [entries](bug-timers-out-of-reach-of-a-stop.md) tell how those guesses grew.

The simulator's check excused a shard that was out of reach. Without that excuse, 2 of the first 300 seeds failed.

## The options

A shard that hears nothing cannot tell a stop from a partition. So either it waits in both, or the pause is not left out.

| Option | Verdict |
|---|---|
| Timers tick only under a lease from the decider | Each partition, and each loss of that one shard, would stop brakes on healthy nodes. |
| A stop that misses a shard ends the nodes, and leaves no gap | A trial gave both meters the same ticks, but 77 in place of 8. One dead crane would have everybody bill a weekend, unasked. It is what `--as-outage` now asks for. |
| The followers of a pinned shard with no leader elect a caretaker that only logs the stop | It would let a stop pass a dead node, but must choose a tag past its log without replaying it. Not built. |
| Such a stop is called off, and names the shard | Chosen. |

## The rule

The coordinator asks the decider to log a stop only once each shard with a timer that lacks `skip` has committed that very tag. A shard with no stop in its log thus knows that it has missed no gap.

- **Showing the tag is not agreement.** A shard may have halted there by `--stop-at`, and a successor without that option drops the stop if the decider does not have it yet. So agreement is a commit that begins after a proposal, which follows the decider's commit.
- **No stop is begun while such a shard is out of reach.** Otherwise the refusal would come after all the others had stood still for the whole timeout.
- **A stop that a federate or `--stop-at` asked for waits.** Nobody is there to choose an outage, and to call it off would run a federate that asked not to be run.
- **`Gap::strays` is still written**, though the plan was only to read it. A shard whose timers all skip may tick in a gap, and its replay must make those ticks again. It needs the gap, since health and `change` go by it.
- **A log from format 3 may have missed a stop.** It halts where it is, by an ordinary stop record, until the decider has answered once. So the engine's held timers could go. If some of its timers had already strayed into the gap, its others run up to there too.

Gone are the plan's feeders, doubt, held timers, each worker's question twice a second, the moving of a tag by a late shard, `--stopped-at` and `up`'s file `suspended-at`.

## A silent client

A federate that waits for a client's progress cannot reach the tag, since silence is not absence. That stop now counts as stopped if every shard is at rest in two equal rounds: all that it sent is acknowledged, it hears all its senders,
each event that is left waits without limit for an input, and nothing is in quarantine. Some client's port must be short of the tag. `tail` and `verify` still take it as incomplete.

It is declared only at the timeout. Two rounds can be 20 ms apart, so to declare it at once would cut off a live client whose progress is a second behind, for which a stop used to complete.

## Before tag 0

`stop` put its timeout off for as long as its tag was ahead. Before tag 0 that was measured from 0, and so never shrank. That wait now counts, and the stop is suspended and says why. The first fix was half of one: the clock's way towards 0 still counted as headway, which puts the timeout off too.
A stop at a negative tag would be complete at once, but `change` uses -1 ns for no stop, and starts new timers just after the stop's tag.

## Two tests that raced

`Running.AStopThatWasKilled...` killed `stop --at` within the 2 s before its tag. On a slow host the stop took place first, and the nodes rightly exited. Their federation now has a federate that waits for a silent client,
and the timeout is an hour. So the stop cannot end, and the test waits until every shard has it, which it did not always do before.

## A standstill that the wait had hidden

Once a restarted sender no longer waited for the decider, a test of the fence failed: its full shard stood for 9.5 s, and then for 9 s more. Its last round of snapshots had been large, because it copied a backlog.
A full shard takes a round each second only if rounds are small, and it judged that by the last one, although the backlog had drained and only a new round could free the log. It now takes off what has drained since.

## Cost

- A dead node with a pinned, ticking shard now blocks a stop, and so a `change`, until it or its replacement runs.
- If the deciding shard is pinned and its node freezes during a stop, that stop is called off. The federation then runs on, and rightly ticks through what would have been the pause.
- Format 4 has two more fields in `Stops`.

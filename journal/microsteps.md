# Endless microsteps

## The problem

A federate scheduled itself one microstep ahead for ever. Its reader in the same shard stopped for good, with no timeout, and the log grew by 40 MB/s. Nobody is timed out while a sender in the shard can still run,
which spares a shard that is catching up a storm of tardy messages. This sender could always run.

## Letting the reader go on

| Option | Why not, on paper |
|---|---|
| Wait for a sender only for a moment past the deadline | In a catch-up every deadline has passed, so all would time out. |
| Give up on an input whose frontier creeps by microsteps | An output that only a timer writes does not creep. It stands. |
| Give up when the search for a runnable sender meets a spinner | A reader of each round always has a message to run, so the deadline of its tick is never set. |
| **Set the spinner aside after each round, until the rest has settled** | Chosen. |

Readers then drain their queues, set their deadlines, and find no runnable sender, all by the old rules. It starts after 8 rounds and 2.5 ms, so a short exchange is still waited for after a pause. Steps of a nanosecond count too.

One guess was wrong. A federate that had been set aside was not visited again, so a reader that schedules an action for each round kept step with the spinner and never set its deadline. A test of something else showed it,
by passing or failing with the snapshot interval.

A reader in another shard can be sent rounds faster than it takes them. It must run those first, so it is late, and `busy`, until it has or the limit is reached.

## The limits

The tag's microstep is no measure: a client may choose it, and a burst on a stamped port raises it. So each federate counts its own steps that feed back, and the count is in its snapshot. A replay keeps the count but
does not enforce it, since a log of 0.1.0 may be past it.

| A round | Costs, of a million | Because |
|---|---|---|
| With a message from outside the cycle | 1 | A reader that schedules an action for each of the culprit's rounds must not be the one that is named. |
| By its own action | 10 | |
| Through a cycle | 100 | Across shards each takes two commits. The limit must not depend on placement. |
| For each 256 bytes written | 1 more | Or 100,000 rounds could log 100 GB. |

While the clock is behind a stamped port's floor, all its messages had one time, and could have used up the allowance of a cycle behind it. Such a port now moves on by a nanosecond after 100 microsteps.

A chain of one-nanosecond delays has no limit. It cannot be told from a fine-grained program that will end, so it is overload, like a timer that is too fast.

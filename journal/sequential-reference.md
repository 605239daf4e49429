# Checking the ordering core against a sequential reference

With timeouts a run has many right outcomes, so a reference cannot simply predict it. The one in `tests/model` is given the
run's choices (what was published, timed out, tardy and stamped) and must then produce the same turns, byte for byte, from
one queue of tags with no clock or frontier. A separate judge asks whether each choice was allowed. Federates hash all that
they see into all that they write, so a small slip spreads.

## What it found

300 seeds for each of 7 settings found nothing in the core. 30,000 found two faults:

| Fault | How rare | Cure |
|---|---|---|
| Inside one shard, a member of a loop timed out while the loop could still move by itself | about 1 seed in 100 | The search for a runnable sender includes the federate itself and all members of the input's loop. |
| A timeout was forgotten, so an input read as known absent: the tick it was for was dropped by an end of stream, a later event timed out too, and then an earlier event arrived | 1 seed seen | A range that adjoins the last one extends it. Two ranges that do not adjoin would still lose the first; no seed has done that. |

After the cures, 210,000 runs with 40.7 million turns, 2.2 million timeouts and 970,000 tardy messages were clean.

Two alarms were the judge's own mistakes. It demanded a turn for every timeout, but an end of stream can drop the tick. And
it compared timeouts of finished tags, which a snapshot rightly leaves out.

## Planted faults

| Fault | Caught as | Seed |
|---|---|---|
| Deadlines a microsecond early | work that never ends | 5 |
| `absent_after` ignored | a tag held too long | 759 |
| A frontier one microstep too far | a write behind the frontier | 0 |
| A loop ignores messages in flight | a write behind the frontier | 10 |
| A frontier passes a tag that awaits replies | a write behind the frontier | 4 |
| A tardy handler's action stamped too early | a write behind the frontier | 79 |
| Known absent shown as timed out | timeouts differ from the record | 109 |
| A snapshot forgets the end of stream | a replay differs | 2 |
| Overruns not recorded | an unrecorded overrun | 2 |
| The ceiling ignored on restart | a broken promise to another shard | 67 |

The last one passed at first, because a shard always restarted on its own clock. Now it may restart on one that is behind.

Not covered here: skipped ticks, going on after a stop, quarantine, and work that takes time.

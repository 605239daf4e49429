# A change dropped owed ticks and sessions, and listed no loss

**Found by** a model testing the operator's tools from outside (`operator-change-drops-owed-ticks`, `operator-change-drops-session-silently`).

An account waited for a parked truck, and owed 31 ticks of rent. With another period none of them ran. With its timer untouched, 41 of 53 went because an unrelated shard had resumed 4 s late.
A port that was removed by a slip and put back forgot its session, and a replay billed 1,600 for 1,000.

## Cause

Only state bytes, actions and an open tag counted as something to lose. A changed timer took a newcomer's first tick without a look at the old one. And all shards' pauses were merged, by their latest ends.

## Fix

- Timers are gone through from the old side, so each is either carried or has its ticks before the stop listed as lost messages.
- A federate that is removed or starts afresh also loses a state if it has ended, owes ticks, has sessions' counts, or has promised progress beyond the stop. Progress short of the stop is no loss: a new port begins later anyway.
- The new shards get the pauses of the federate that owes the earliest tick. For every other that owes any, the ticks that those pauses would take or add are counted, and are a loss. Pauses that differ by a few milliseconds mostly cost none.

To refuse whenever the shards' pauses differ was the first plan. Each shard of an earlier release chose its own end, so they nearly always do, and a quarantined federate whose cure is the change would have had no way out.
Running the owed ticks at the old period would need two periods in one timer.

**Cost.** A port that a named session has used needs `--drop-state` to go.

**Tests.** The last four of `tests/change/laggards_test.cpp`, which failed before. Two older tests removed such a port unasked, and now name it.

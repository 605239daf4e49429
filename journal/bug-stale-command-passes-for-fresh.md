# A stale or repeated command passed for fresh

Found by models testing the clients and the connectors from outside: `clients-pause-makes-stale-command-fresh`, `clients-repeated-command-fresh-after-restart` and `connectors-python-late-delivery-not-stale`.

## How it showed

After a pause of 100 ms, a command with a deadline of 40 ms undid the lapse. After a quick restart a device heard `fresh 1, fail-safe, fresh 1`. A Python sink got commands 500 ms old with a `lag` of 2 ms.

## Cause

The age was measured once and believed later: after a pause, or after the wait for the GIL. And which commands had been seen was known only to one process.

## Fix

- `client.age` returns an `Age`: a duration with the boot time from just before it was measured. The watchdog adds what has passed since. A node measures the lag again in the same way.
- A node takes a tag from before its own start as stale. This stores nothing.
- A Python sink adds its wait for the GIL to `lag`, and judges `stale` again. `abi::Delivery` got the deadline as a last field, which older modules never read.

## Options

| Option | Why not |
|---|---|
| A new overload that takes a function for the age | Programs that follow the manual would keep the gap. With a subclass, of `Duration` and of `int`, they only need building again. |
| The watchdog learns the offset from tags to boot time, and distrusts a jump | It breaks callers whose tags are counters. |
| Marking what the log held at the start | It misses leased steps that are made again. |
| The rule about the start in clients too | A client makes its watchdog when it likes, often after its first command, and one that subscribes from the next message gets no repeats. |

## Cost

One command after each start of a node. `std::max(client.age(tag), 0ns)` now needs its type named. A bare duration is still believed, and a pause inside the device's own write can only be followed by the fail-safe.

## Tests

`Watchdog.APauseAfterTheAgeWasReadCounts`, `Pumps.ACommandFromBeforeTheStartIsStale`, and `python/tests/sink_test.py`. The last first held the GIL in a loop of short C calls, which lets go of it between them.

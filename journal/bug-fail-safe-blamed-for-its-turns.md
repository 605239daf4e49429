# A sound fail-safe was blamed for its turns with the GIL

**Found by** a model testing the [last repair](bug-one-device-takes-its-node-down.md) from outside, which had caused it.

**How it showed.** Beside a busy Python thread, a `fail_safe` that slept briefly or wrote to a socket many times was cut off at its `time_limit`, and after two such the device had none.

**Cause.** Only a GIL that nobody could get was an excuse. But each call that lets go of it waits 5 ms for each busy thread to get it back, and that counted as blocking.

**Fix.** The watchdog reads from `/proc` which futex the thread sleeps on. If that lies in Python's runtime, the thread waits for the GIL, and a tenth of the time counts. Any other sleep counts in full, so a hang is named as soon as before.

| Option | Why not |
|---|---|
| Count none of those waits | A loop that polls for ever uses microseconds for each 5 ms that it waits, and would hide for an hour. |
| Count a tenth of any sleep while Python is busy | A plain hang would be named ten times later. |
| Shorten Python's switch interval during a fail-safe | It does nothing against C calls of 10 or 20 ms. |

**Cost.** Beside busy Python, a fail-safe that polls without sleeping is named after up to ten times its limit. A sound one that needs longer than that is still cut off: nothing tells the two apart.

**Tests.** `test_a_fail_safe_is_not_blamed_for_taking_turns_with_a_busy_thread` failed before. Its first version, with 500 sleeps against a limit of 2 s, passed. `test_a_busy_interpreter_hides_no_fail_safe_that_polls_for_ever` guards the other side.

# A Python `on_lapse` that blocked let commands release the brake

**Found by** a model testing the clients from outside (`python-stuck-on-lapse-leaves-brake-off`). `on_lapse` engaged the brake and then hung in an alarm call. Commands came again and released it, and the next lapse queued behind the stuck call.

**Cause.** The C++ half only notes a lapse for a Python thread, so the watchdog took the fail-safe for finished.

**Fix.** The binding counts each device's open calls of `on_lapse`, and commands treat the fail-safe as running until there are none (`Watchdog::linger_while`).

| Option | Why not |
|---|---|
| Let the C++ fail-safe wait for `on_lapse` | Other devices' `write` would wait 5 ms or more for the GIL, and a stuck call would swallow the `write` that follows an overlapping command. |
| Check in Python, around `supervise` | A lapse that the command itself notices comes after the check. |
| Exempt devices that have a `write` | The write may fail, and their later lapses would still get no `on_lapse`. |

The same tester saw slow calls add up, at 5 ms each: the last of 400 came after 2.1 s. Each got a turn of its own. Now the threads are doubled while any call has waited 5 ms, as in C++.

**Cost.** A device stands until its `on_lapse` returns, even if that only sounds an alarm. Brief calls for different devices may overlap once they are 5 ms behind.

**Tests.** `test_no_command_is_fresh_until_on_lapse_has_returned` and `test_calls_that_are_each_too_brief_to_count_as_blocked_do_not_add_up` failed before. `test_a_command_that_overlaps_a_lapse_is_followed_by_the_write_though_on_lapse_is_stuck` guards against the first option.

## Two regressions of that fix

A model that was set to break it found both.

| Find | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `fixa-close-at-exit-hangs` | The first caller began at the first lapse. Python 3.12 starts no thread at exit, so `close` tried for ever. | It begins with the watchdog. | `test_closing_needs_no_new_thread` |
| `fixa-slow-on-lapse-brakes-neighbours` | A command waited up to a second for `on_lapse`, and so did the other devices of its loop. | It waits until 5 ms after the lapse, and is then stale. With no wait, a command that itself notices the lapse would always be stale. | `Watchdog.WorkThatLingersHoldsUpItsDevicesCommandForOneTurnAtMost` |

**Cost.** A command that comes during a longer `on_lapse` is stale, where it might have been obeyed late. At exit under 3.12, a call that blocks holds up the others. A C++ fail-safe that blocks, or a `write` to a full line, still holds its loop for up to a second.

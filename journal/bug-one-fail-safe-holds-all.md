# One device's fail-safe, a blocked driver or a throw left a device running

Found by models testing the clients and the connectors from outside: `leads-blocked-fail-safe-stops-all-others`, `leads-fail-safe-crash-at-exit-skips-others`,
`clients-no-fail-safe-at-exit-with-blocked-driver`, `clients-supervise-throw-undoes-lapse`, `links-python-fail-safe-write-given-up`, `links-python-on-lapse-lost` and
`clients-python-watchdog-close-hangs-after-fork`.

## How it showed

A second drive ran on for 15 s after its commands had ended, because the first one's `fail_safe` was blocked on its line. At SIGTERM, a crash in one `fail_safe`, or a driver in `read`, skipped the others.
A slow command that got through after the lapse and then threw left the brake released. In Python, a stop that met a full line was never written.

## Cause

Having asked for a fail-safe counted as having stopped the device. One thread made all calls under the watchdog's lock, the calls at exit lived in a destructor that `_Exit` and `exec` skip,
and the check after a command was an ordinary statement.

## Fix

The rule is that a device with no fresh command has `fail_safe` as its last call.

- One thread keeps the time and runs no user code. Another makes the calls, outside the lock. Once a call has waited 5 ms for its turn, the callers are doubled, so n blocked devices delay a sound one by about 5 log2(n) ms.
- The watchdog counts each device's stops. If the count moved during a command, it fires again, from a scope guard. In a node the delivery has a landing of its own, so an abandoned one passes the guard too.
- `stop_all` bars commands, fires and waits. It takes no lock, so `Legacy::restart` calls it even from a signal handler, for a second at most. An orderly exit calls it before it waits for drivers.
- A command waits for its own device's fail-safe, so that the two keep their order. After a second it goes on as stale: a device whose fail-safe is stuck could not be stopped again.
- Python's `write` polls for room. Lapses wait in a list, and the pipe only wakes the reader, which also ends on a mark and not on the pipe's end, as a forked child holds that open.

## Options

| Option | Why not |
|---|---|
| A thread for each device | A gateway has thousands. Calls would also always overlap, where programs have relied on turns. |
| A spare thread that takes over | n blocked devices on one dead bus cost 5n ms. |
| A command that does not wait for the fail-safe | A slow stop lands after the fresh command, and the device stands for a whole period. |
| Waiting on a condition variable | A node leaves an overlong delivery by a jump, and a waiter that vanishes can block later signals. So it polls an atomic. |

## Cost

A lapse takes one more thread's wake-up. Fail-safes of different devices may overlap after 5 ms. A blocked one holds up its thread's commands for a second, once.

## Tests

`src/client/watchdog_faults_test.cpp`, `tests/devices/failures_test.cpp` and `python/tests/watchdog_test.py`.

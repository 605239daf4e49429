# One device's failure killed its node, or restarted it for ever

Found by models testing the clients and the connectors from outside: `clients-unopenable-watched-sink-kills-node`, `connectors-python-fail-safe-crash-kills-node` and `leads-fail-safe-crash-restarts-for-ever`.

## How it showed

An unplugged device made its node exit with 1 at every start. A crash in a Python `fail_safe` killed the node and named nothing. One in C++ restarted it every 2.5 s, without end.

## Cause

Watched sinks were opened on the main thread, and Python's fail-safes ran on a thread of their own. Neither had a trap or a time limit. A new process did not ask what had ended the last one.

## Fix

- A guarded thread opens the sinks in turn, suspects last, and tries again each second those that threw. The watchdog runs from before that, and a sink that lapsed unopened is stopped once it opens.
- Python's fail-safes run on the guarded threads of a second watchdog, at normal priority, so those in C++ never wait for the GIL.
- The legacy counts convictions. After one, a sink keeps its fail-safe, since its device may be running. After two it is left alone until it is released.
- A driver has no quarantine to show in, so one that keeps crashing backs off instead: 10 s, doubling to 10 minutes.

Quarantining a sink whose `open` throws would show in `status` at once, but a USB device that appears a second late would then need an operator.

## Cost

`open` and `fail_safe` now have the sink's `time_limit`. A wrong device path is an error in the log and no longer stops the node's start; `status` shows it only once a message waits.

## Tests

`tests/devices/failures_test.cpp` and `python/tests/sink_test.py`.

## What the first fix got wrong

A model that tested it from outside found eight faults in half an hour.

| Find | Fault | Repair |
|---|---|---|
| `fix2-python-sound-drive-blamed-for-gil` | The wait for the GIL counted towards the limit, so another federate's lawful C call cost a sound drive its fail-safe. Two convictions had turned a late stop into none. | On these threads, time for which another thread has the GIL does not count. Starting the clock at the GIL would not do, as a call that does I/O lets go of it. |
| `fix2-python-overdue-fail-safe-not-quarantined` | An interrupted Python call is not abandoned, so it was only logged. The test looked only at the log. | It is convicted. |
| `fix2-python-stale-command-feeds-watchdog` | Freshness was judged twice, and the watchdog heard only the first. | The sink tells of its verdict, and the fail-safe fires. Holding the GIL across both would keep it from the fail-safe that a command waits for. |
| `fix2-command-starts-drive-after-fail-safe-crash` | The sink's state was checked before that wait. | And after it. |
| `fix2-python-supervise-waits-with-gil` | That wait kept the GIL. | It lets go, but only then: letting go for each command would put 5 ms for each busy thread between verdict and deed. |
| `fix2-hung-opens-keep-node-down`, `fix2-exit-waits-for-retried-open` | One thread opened all, and start and exit waited for it: 92 s for eight. | After 250 ms the next gets another thread. An exit waits a second. Each hung sink can still cost two restarts, since one that is blocked beside it may only be waiting for its lock. |
| `fix2-mended-driver-still-backs-off` | The count of crashes fell only at the next crash. | It is cleared when the driver starts, and raised again if it crashes. |

The first of those repairs was wrong too (`fix6-hung-fail-safe-hides-behind-busy-python`): a busy interpreter always has a holder, so a fail-safe that hung beside one was never named.
Now the thread that interrupts Python is also sent for the GIL at each look, and a look is excused only if it has waited over 25 ms. Busy bytecode gives way in 5 ms, and a long C call does not.
Telling a waiter by its use of the processor would have excused a fail-safe that polls.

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

`open` and `fail_safe` now have the sink's `time_limit`, and the wait for the GIL counts towards it. A wrong device path is an error in the log and no longer stops the node's start; `status` shows it only once a message waits.

## Tests

`tests/devices/failures_test.cpp` and `python/tests/sink_test.py`.

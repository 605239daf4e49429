# Open: a watched Python sink is opened on one thread, and used on another

**Found by** a model testing the connectors from outside (`python-sink-opened-on-other-thread`). An SQLite connection from `open` failed in every delivery. Nothing is lost: the messages wait, and the log has the error.

**Cause.** A sink with a `command_period` is opened before any log, on a thread that may hang, and the Python worker delivers to it.

Two ways were worked out, and neither was built.

- Hand each delivery to the thread that opened the sink. That thread must then open nothing more, since a hung `open` would stop a running drive. The worker's own time limit must pause, and a crash, an interruption and a verdict must cross back to it.
- Let the Python worker take over the first opener's thread. That fails for a sink that is opened at a later try, or behind a slow one.

`fail_safe` needs a thread of its own in either case.

## Why it stays open

Three things are wanted, and any two rule out the third.

| Wanted | To give it up | Then |
|---|---|---|
| `open` and deliveries share a thread. | As now. | The first delivery fails, with the reason. |
| An `open` that hangs holds up no other device. | Open on the Python worker. | A device that takes 3 s to refuse a connection, and is tried each second, makes every other Python drive lapse. |
| All Python deliveries and handlers share a thread. | A thread for each watched sink. | Sinks that share a connection from their first delivery, which works now, fail in this same way. |

Taking over the first opener's thread would pass the known issue's script. But the sink would then fail only after a late or slow `open`, in service and not in its first test.

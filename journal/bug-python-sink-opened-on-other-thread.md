# Open: a watched Python sink is opened on one thread, and used on another

**Found by** a model testing the connectors from outside (`python-sink-opened-on-other-thread`). An SQLite connection from `open` failed in every delivery. Nothing is lost: the messages wait, and the log has the error.

**Cause.** A sink with a `command_period` is opened before any log, on a thread that may hang, and the Python worker delivers to it.

Two ways were worked out, and neither was built.

- Hand each delivery to the thread that opened the sink. That thread must then open nothing more, since a hung `open` would stop a running drive. The worker's own time limit must pause, and a crash, an interruption and a verdict must cross back to it.
- Let the Python worker take over the first opener's thread. That fails for a sink that is opened at a later try, or behind a slow one.

`fail_safe` needs a thread of its own in either case.

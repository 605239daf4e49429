# The bridge trusted its own idea of a port's progress

**Found by** a model testing the clients from outside: `clients7-rejected-tag-drops-later-readings` and `clients7-sign-on-then-late-reading-kills-bridge`.

**How it showed.** A parked port rejected a booking. After its sign-on, every reading before that booking's tag was acknowledged and dropped as a repeat. A reading from just before a sign-on ended the bridge.

**Cause.** The bridge asked for a port's progress once, and then raised it with each message that it sent. A refused message left it too high, and a sign-on too low.

**Fix.** After a refusal it asks the node again. A message that is behind a sound progress counts as `repeated`, and is kept in `dropped.jsonl`.

Leaving every verdict to the node would be simpler. But each refusal costs a new connection, and a broker may send thousands of repeats at once.

**Tests.** Both cases of `tests/mqtt/moved_progress_test.py` failed before. An operator's `progress` and a second bridge take the same path as the sign-on.

**Cost.** A round with a refusal on a tagged port takes one more commit. The bridge then no longer knows that port's recent tags, so a message that is overtaken among those is kept but counts no gap.

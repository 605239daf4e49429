# `incidents` asked a restored federation for an earlier generation

Closes `incidents-fails-after-restore`. Found by a model testing the clients from outside.

**How it showed.** It exited with 2, and asked for `generation-0`, also after a later change.

**Cause.** A restore begins the next generation with no carried piece, which looks like a change that left its records behind.

**Fix.** Each shard gets one empty piece, which says that nothing was left behind.

**Test.** `test_incidents_asks_for_no_generation...` in python/tests/restore_test.py, which failed without the fix.

**Cost.** None. A federation that an earlier release restored stays as it was.

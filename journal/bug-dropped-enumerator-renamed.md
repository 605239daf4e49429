# In two deployments, a saved enumerator got another meaning

Closes `dropped-enumerator-gets-another-name`. Found by a model testing the clients from outside.

**How it showed.** Version 1 saved `blocked`, version 2 dropped it, and version 3 called its number `free_of_charge`. Both were applied, and the blocked account was free of charge.

**Cause.** New C++ code was compared only with the last code. Python states already had their names in the log.

**Fix.** When a federate with a state passes to code that lacks some name, its `NewCode` note has all names so far, and so does each later checkpoint. New code is compared with those too. The way out is a higher `state_version` and a change, as the refusal says.

**Tests.** `DroppedName.*` in tests/code, each of which failed without the fix.

**Elsewhere.** `restart` takes the same path, and so does a rollback. One test gains the name, goes back and then brings the other name, all by restarts. A change forgot the names too. It now carries them unless the state is migrated.

**Cost.** The fields were in the format already. A checkpoint has the facts of such a type. A number cannot be used again even if no state holds it.

**Left.** A name that was dropped under an earlier release is not known.

# `verify --stopped` calls a message lost that waits for a silent client

**Fixed.** A model found it by testing the operator's tools from outside.

**How it showed.** `stop` said `stopped` while a move waited for a silent vehicle. `verify --stopped` then reported that the move "was neither processed nor tardy", though it was billed after the next start.

**Cause.** `--stopped` required all work through the stop tag. But `stopped` is also the result if what is left waits only for clients.

**Fix.** The deciding shard's log says how the last stop ended. If it left work for clients, the work of federates downstream of a port with client tags counts as pending. All others must still have finished, and after any other stop nothing is excused.

**Test.** `Stops.WhatWaitsForASilentClientIsPendingForVerify`.

**Cost.** After such a stop, the descendants of clients that were not silent are excused too.

**Not chosen.** To ignore `--stopped` after such a stop would give up the check of every other federate.

**Left.** A model testing from outside found that folders which lack the deciding shard still get the false report (`verify-of-one-folder-blames-wait`), since only that log says how the stop ended. No fix was built. Excusing those federates whenever that log is absent would hide real losses after other stops.

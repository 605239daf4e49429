# Removing a connection dropped what its sender still owed

**Found by** a model testing the operator's tools from outside: `ops6-unwiring-drops-senders-backlog`.

Five confirmed moves waited in a tally for a silent vehicle. A change removed the connection from there to the ledger, and listed no loss. The ledger's statements from before the stop said 1 for 501.

**Cause.** A change counted only the messages that were already queued on a connection.

**Fix.** A connection that goes, or gets another delay, is a loss for its receiver if its sender has work from before the stop, or may get some. `--drop-messages` accepts that. The right answer would need the old wiring for those tags, which a generation cannot have, so this is a refusal.

**Cost.** More changes are refused while a vehicle is silent.

**Left.** Removing a durable subscriber whose sender has a backlog still lists only what it has not acknowledged.

**Test.** `Backlogs.ThatASenderHasYetToPassOnAreALossIfItsConnectionGoes`, which fails without the fix.

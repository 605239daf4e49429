# A restore left out the ticks since the backup

Closes `restore-skips-timers-charges`. Found by a model testing the clients from outside.

**How it showed.** A `complete` federate that bills rent by a timer billed nothing from the backup to the new start.

**Cause.** A restore seeds its logs as a change does, with a stop, and the first start made a gap of that.

**Fix.** The seed says that this stop has not taken place. The start then calls it off, as it does any abandoned stop, and timers go on as after an outage. The log needs nothing new.

Making up only the ticks of `complete` federates and their feeders was rejected. It needs a gap for each federate, two timers with one schedule would no longer make the same ticks, and `skip` already says which ticks may go.

**Test.** `BackupOfATimer.MakesUpItsTicksFromTheBackupToTheRestore`, which failed without the fix.

**Cost.** An old backup takes as long to catch up as an outage of that length. A federate that the restore adds ticks from the backup's tag. By the code, a `change` refuses restored folders that have never run; `restore` takes the new files itself.

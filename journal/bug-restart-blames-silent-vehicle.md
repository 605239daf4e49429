# `restart` took an earlier wait for new trouble

**Found by** a model testing the operator's tools from outside (`restart-blames-silent-vehicle`). A move had waited 7 s for a silent vehicle. The wait became overdue during a restart, which then stopped.

**Cause.** Only what was already overdue was excused.

**Fix.** A leader also tells of the waits for inputs that are not overdue yet. `with_earlier_waits` excuses such a wait if it is still for the same source and for a tag from before the restart. It also excuses a wait for a port whose client had been silent for over 2 s.

**Tests.** `Harm.AWaitIsExcusedIfItHadBegun...` and `TallyTest.AWaitThatIsNotOverdueYet...`. The first uses the new interface, and it was the script that was seen to fail.

**Not taken.** To excuse every young wait would hide real harm, since a sound ledger waits for a moment all the time. So would excusing all that lies downstream of a silent vehicle.

**A regression.** A model testing the fix found that it excused a wait of a moment too, so `restart` went on after its first node had silenced a source (`restart-excuses-wait-it-caused`). The earlier wait must now have lasted over 2 s. The same test has that case.

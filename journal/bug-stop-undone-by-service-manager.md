# A node exited with 1 after a stop, so systemd started the federation again

Found by a model that tested the operator's tools. Closes `tools-stop-undone-by-systemd`.

**How it showed.** Each node had a driver that waited in `read()` on a quiet device. After `tagwarden stop` all exited with 1, and two seconds later a crane was getting commands again.

**Cause.** The exit code did not say that the federation had stopped, and the unit takes any 1 for a crash.

**Fix.** After a stop a stuck driver is no failure. Any other, such as a halted shard or a stuck fail-safe, gives 3, which the unit lists in `RestartPreventExitStatus`. Exiting with 0 for those would have hidden them.

**Test.** `Pumps.ADriverThatIsStuckAtAStopGivesNoServiceManagerCauseToRestartTheNode`. No real systemd was run.

**Cost.** A unit of the user's own needs that line too.

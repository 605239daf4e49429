# A backup held code that was then withdrawn

**Found by** a model testing the operator's tools from outside, as `backup-in-trial-needs-withdrawn-code`.

`restore` refused the sound module, and asked for the one that had failed its trial.

**Cause.** A cut waits while code is being applied, but the shards knew only of a trial's first stage. The second looked like a finished `apply`.

**Fix.** The second stage logs `trial_lasts` too, renews it, and ends it with one more version. If `apply` dies, it lapses. `AppliedCode.IsInNoBackupUntilItsTrialIsOver` shows both. A lease in the decider's memory needs no version, but harmful code often restarts that very node.

**Cost.** New code takes one more version of the settings, and one for each 10 s of that stage. If `apply` dies there, or a shard is out of reach, backups wait for up to 30 s. In the second case nothing is renewed, so a longer trial is not covered if the shard returns during it.

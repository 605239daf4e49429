# A backup cut its shards on both sides of an `apply`

**Found by** a model that checked a record of clients' requests: `record7-backup-straddles-apply`.

**How it showed.** The backup's host lost the deciding shard for 3 s, and a tariff was applied meanwhile. The backup exited with 0, and its restore billed the earlier backlog at the new price.

**Cause.** Marks on the links keep a cut consistent, but settings do not travel on those. Each cut had its version of the settings, and nothing read it.

**Fix.** The backup begins again unless all its cuts have one version. Applied code and spares come with versions too.

**Test.** `BackupOfAChain.BeginsAgainIfOnlySomeShardsHaveNewSettings`.

**Cost.** A shard that an edit does not concern hears of it within a second, and 10 ms for each lower shard. A backup straight after an `apply` waits for that.

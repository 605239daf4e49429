# A large `incident_quota` kept no records

Found by a model that tried the documented limits.

**How it showed.** With a quota of 64 GiB on a simulated disk of 1 GiB, every timeout record went with the log.

**Cause.** A copy wrote none unless a quarter of the quota was free, to leave room for commits.

**Fix.** That reserve is at most 64 MiB, which is what the default quota gives. It costs nothing.

**Test.** `KeptIncidents.AreKeptOnADiskThatIsFarSmallerThanTheirQuota`, which failed without the fix.

# A shard that was down made up its outage with withdrawn code

**Found by** a model that checked a record of clients' requests under faults (`final-downed-shard-runs-withdrawn-code`). The host of a tried federate died in the first stage of `apply`, which said `went back` and named that shard as behind.
On its return the federate made 35 ticks with the withdrawn code, although their tags were from after the end of `apply`. In the random run it was 1,342 steps, none of which a `complete` federate saw.

**Cause, by reading.** The shard recovers with the trial in its log, and runs its backlog before it hears of the later version. A trial lapses by itself only after about 30 s.

**It is open, and no fix was tried,** since it was found after the last change of the code. Ending a trial at every recovery would stop it, but would also fail a sound trial at any failover.

**Test.** tests/apply/schedules_test.py, since [a trial has a logged end](trials-and-mending.md).

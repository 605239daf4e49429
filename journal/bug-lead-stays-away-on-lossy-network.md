# On a lossy network, the lead does not go home

**Found by** seed 202320 of `RandomFaults.NorWhenBootMarksMeetOldAndTriedDisks`, one of 18,000. It is open. The failing half has heirs and boot marks, and no tried disks.

**What a debugger showed.** After the faults end, the test's network still loses 2% of all packets. Through the 22 s that the test waits, the planned copy is current and fit to lead, and one leader stays in place. But from about the first second, the planned copy counts 8 to 23 lapses in its window of 20 s, and the others have 1 or 2. So `Leadership::limps` holds in every later sample. The lapses are fresh ones, and a longer wait would probably not help.

**Cause, by reading.** A lapse is lateness against the leader's promise, and an heir is promised the next append within half a heartbeat, where the other follower is promised a whole one. So the same losses make lapses at the heir alone, and `lapses_beside` compares counts that were not taken alike. The third copy of this seed is never fit to lead, so the role of heir cannot pass to it and let the count run down. Which copy was the heir, and the lateness of each lapse, were not looked at.

**Harm.** The checks of safety pass, and the shard recovers and commits on all copies. It only runs on another node than planned.

**A fix, not tried.** Count lapses against a whole heartbeat on every follower, and keep the shorter promise for accusations.

**Test:** tests/known_issues/seeds/lead-stays-away-on-lossy-network.

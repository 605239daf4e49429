# A new leader keeps an inherited hold for 20 ms

**Found by** seed 5700448 of the simulator, at 0dcfb357 and at b66dec91. A step ran over 6 s late, and nothing explained its cause `capped`.

**Cause.** Only 20 ms of that are at fault. A shard with deadlines and one copy stood at the limit of its disk, and lost power while its log still said that it was held. Only its first commit tells a new leader how much room its followers have, so `Fence::review` keeps such a hold until then. But that commit brings no review: `Fence::due_at` waits for `between_busy_reviews`.
In a debugger, the new leader's first review paused the shard without a look at the disk, and the second let it go exactly 20 ms later. The checker excuses a logged hold only where a reader can spend an allowance, and so sees a shard that stands with room to spare.

**Harm.** No message or result is touched. The shard had stood already, and its overruns are on record with their true lengths. Their cause is `capped` for the whole outage, where `recovering` would say more.

**Fix.** A review is due as soon as the leader's first entry is released. With slow syncs the checker may then have to excuse the wait for that commit.

## The checker was wrong too

Seed 1000411 then failed with the same words, and the fix above did not mend it, so that fix was left out. A trace showed no inherited hold there. The disk really was at its limit when the node came back, until its first trim a moment later.
The checker looks at disks every 5 ms, and passed over hosts that were down, so it never saw that shortage. It now looks at their disks too. Both seeds pass with that, so no seed showed the 20 ms for a while.
A second reader saw that a host which is down shows its raw clock, which could have lengthened the excuse by seconds. So only a running host's clock counts.

Seed 1000591 showed them again at 495e11460: a leader served from 12.540 s, and first ran at 12.560 s. It passes with the fix, and is the test `simulation.inherited_hold_ends`.

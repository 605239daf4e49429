# The disk of a vacant place halted a sound copy

**Found by** the random faults of the consensus, in seed 34050 of b96503ba, and listed as the known issue `new-holder-halts-restored-copy`.

**Cause.** A copy's claim reached only the disk of a vacant place, and the copy then got a backup put back. Its next claim left that disk out, as a vacancy allows, and happened to be lower. When the place was filled, its holder told the copy that a later process had replaced it, and the copy halted.

**Fix.** A copy remembers which peer its claim left out, until that peer has joined. If that peer reports a higher claim, the copy claims above it. No roster is lowered, so no fence is dropped, and a new claim is as safe as a restart.

**Test.** `Vacancies.AClaimThatOnlyTheDiskOfTheVacantPlaceHasHaltsNoCopy` failed before the fix.

**Cost.** None in formats. The shard pauses for that one claim.

**At first this let a replaced host outbid its replacement.** A model that tested the fix from outside found that (`fix6-old-host-ousts-its-replacement`). We had counted on the third copy's word to halt the old host, but a copy that is recovering ignores it. Now a copy gives way at once if the other claim's process started later. Otherwise it reads the reports before it claims, and gives way if the third copy has a higher claim too, or if the third's place was closed without it. The three tests of `ReplacedInAVacancy` show it.

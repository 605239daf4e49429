# A vacancy that 0.3.0 had left stale was trusted after the upgrade

**Found by** a model testing [the fix for vouches in a vacancy](bug-vouch-leaves-stale-vacancy.md) from outside: `upgrade-keeps-stale-vacancy`. Under 0.3.0 a vouch ended n2's vacancy while n0 was cut off. After the upgrade n0 was vouched for, and n1's disk was replaced. The two went on without n2, and ten saved messages were gone.

**Cause.** An empty disk takes a joined peer's word for a vacancy. That is sound only if no vacancy can end unheard, which was not so when this one was stored.

**Fix.** The ballot says whether a process of format 5 has been its writer. If not, a vouched start turns a vacant place back into a closing one. A sound peer still has the vacancy, and then nothing changes. Beside an empty disk, the third copy must be heard.
To do so at every start after the upgrade would have made each upgrade with a dead node wait. To do so at every vouch would have cost the same wait for good.

**Tests.** `Vacancies.OneThatAnEarlierReleaseStoredMayHaveEndedThoughItsDiskIsVouchedFor` failed before. `OneOfThisReleaseStandsBesideAnEmptyDisk` guards the other side.

**Elsewhere.** With no vouch, a copy asks a peer that is not empty. If that peer is a backup from the same stale vacancy, both disks agree, and nothing tells them from two sound ones. The upgrade step, that `status --copies` must exit with 0 first, rules that out.

**Cost.** One byte in the ballot. If a node is dead, a second disk is empty, and the third has its first start under this release, the dead node has to be replaced too.

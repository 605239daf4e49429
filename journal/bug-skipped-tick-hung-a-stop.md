# A skipped tick kept a stop from completing

A model that checked its record of a loaded cluster against the promises found it, when a busy host stalled for 30 ms. Closes `record-skipped-tick-hangs-stop`.

A guard was waiting out its maxwait for a tick before the stop tag. A pause made its timer skip the ticks that were left, so all work was done. Yet `stop` waited out its timeout, and exited with 2.

The engine remembered whether it had reached the stop until its count of activity changed, and a skip is no activity.
Counting skips would have mended this trace and left the next such change to be forgotten. A "no" needs no memory at all, since the search begins at the federate that last had work. Now only a "yes" is kept.

Test: `Stop.IsReachedWhenTheLastTicksAreSkipped`, seen to fail without the fix.

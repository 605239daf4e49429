# A timeout of `forever` overflowed in a call to a leader

**Found by** `port.driver` under the sanitizer for undefined behaviour, in four cases. The port's vehicles have no timeout, and a roamer had just begun to ask the leaders for its seats.

**Cause.** `LeaderCall` gave the client's timeout to its link as the patience, and the link adds 10 s to that. In a plain build the sum is negative, so the link drops its leader at every look.

**Fix.** That patience is an hour at most, as every other link's is.

**Test.** `port.driver`, in that build.

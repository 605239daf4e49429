# A live `verify` took entries for committed that a later leader replaced

Found by the simulator during the [unlanded work](unlanded-speed-work.md), and carried over from it.

**How it showed.** After several elections in a row, `up --verify` reported that a committed entry had been replaced. None had.

**Cause.** The reader took whatever a majority held in the newest term that it could see. A leader of term 5 can copy an entry of term 3 to a majority, and the leader of term 4, whose log shows nothing of it yet, can still replace that.

**Fix.** While nodes run, a copy counts towards the majority only if its ballot's term is no later than the newest entry's.

**Test.** `Committed.DistrustsAMajorityThatALaterLeaderMade`, seen to fail on b8dfaeb's reader.

**Cost.** During an election the checker waits for the new leader's first entry.

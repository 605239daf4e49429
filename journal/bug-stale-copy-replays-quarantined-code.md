# A copy that had been behind ran a quarantined federate's broken code again

**Found by** `Containment...abort_in_start_3_copies`, which failed once under ASan. A node that had missed the quarantine crashed in the earlier code, after the module had been mended. It restarted, and nothing was lost.

**Cause.** A copy that stands by picks its snapshot round at once, while it is still catching up, and reads nothing until an entry is known to be committed. By then its log has a later round, whose checkpoint has the quarantine. It kept the old one.

| Option | Verdict |
|---|---|
| Have the test wait for every copy | It would hide a needless crash. |
| No standing by while recovering | It changes how soon a planned leader is ready after every restart. |
| Pick the round again for as long as nothing has been read | Taken. Not while a federate is barred, since its release could be passed over. |

**Left.** A copy that catches up from a running leader reads as it goes, and can still meet the broken code before the quarantine.

**Cost.** None. Such a replay is shorter.

**Test.** `ReplayOfACopyThatWasBehind.BeginsAtTheLatestSnapshotThatItIsSent` failed without the fix. That this was the cause of the failure under ASan rests on its log: the crash came 3 ms after the first leader.

# A copy that had been behind ran a quarantined federate's broken code again

**Found by** `Containment...abort_in_start_3_copies`, which failed once under ASan. A node that had missed the quarantine crashed in the earlier code, after the module had been mended. It restarted, and nothing was lost.

**Cause.** A copy that stands by picks its snapshot round at once, while it is still catching up, and reads nothing until an entry is known to be committed. By then its log has a later round, whose checkpoint has the quarantine. It kept the old one.

| Option | Verdict |
|---|---|
| Have the test wait for every copy | It would hide a needless crash. |
| No standing by while recovering | It changes how soon a planned leader is ready after every restart. |
| Pick the round again for as long as nothing has been read | Taken. Not while a federate is barred, since its release could be passed over. |

**Cost.** None. Such a replay is shorter.

**Test.** `ReplayOfACopyThatWasBehind.BeginsAtTheLatestSnapshotThatItIsSent` failed without the fix. That this was the cause of the failure under ASan rests on its log: the crash came 3 ms after the first leader.

## From a running leader

A copy that caught up from a running leader knew of commits at once, so it read as it went, and still met the broken code before the quarantine.

**Fix.** A copy that stands by begins no replay until its log reaches where its source's ended when the stream began (`Consensus::is_catching_up`). That goal is fixed, so a busy leader cannot keep it waiting. A replay that has begun goes on, and so does one that watches for a release.

**Cost.** A planned leader's replay no longer overlaps with its catching up. It starts from a later snapshot instead.

**Left.** A copy that is cut off, or that asks in the moment before the quarantine's snapshot round is committed, has no such snapshot to start from. And any copy runs the earlier code if the federate made steps after its last snapshot, since those must be made again.
`stale-copy-runs-quarantined-code` shows the last on real nodes, for C++, since [Python steps are not made again](logged-python-state.md): the node crashes once and restarts itself, and nothing is lost. No fix was tried. With no such steps the first did not reproduce, in five runs in which the node returned while both peers were paused.

**Test.** `Code.ACopyThatCatchesUpFromALeaderDoesNotStartWhatWasQuarantinedMeanwhile` failed without the fix. Its code throws where a real one would crash.

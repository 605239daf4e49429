# `restart` passed a fail-safe that it had seen fail

**Found by** a model testing the operator's tools from outside (`restart-passes-failed-fail-safe`).

**How it showed.** New code broke a sound drive's `fail_safe`. It was called during the restart and raised, yet `restart` exited with 0.

**Cause.** The next fresh command ended the trouble, mostly before `restart` looked.

**Fix.** A fresh command now leaves the fault in the copy's status, with an empty text, until a call succeeds or the process ends. That is no trouble for `status`. `restart` waits for a new one to go, and stops after `--wait`.

| Option | Why not |
|---|---|
| Keep the trouble itself | One passing failure would leave a running drive unhealthy until its next lapse. |
| Count it among the troubles from before | It would excuse new harm at that drive and downstream. |
| Stop at once | The next call may succeed. |

**Cost.** A fail-safe that fails once by chance stops a restart. An empty text has a new meaning, within the unreleased protocol 3. A fail-safe that is not called is not judged.

**Test.** `NewGuard.AFailSafeThatHasFailedStops*` failed before.

**Open.** `past-failure-excuses-broken-fail-safe`, found by a model testing the fixes from outside: a failure from before the restart excuses one in the new process. It should count only while its node runs the same process, which a shard's status does not tell. No fix was tried. That script's fault has since been [mended](applied-code.md#what-restart-passed).

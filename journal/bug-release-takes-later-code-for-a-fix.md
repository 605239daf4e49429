# A release took later code for a fix

**Found by** a model testing the operator's tools from outside, as `release-runs-later-code-with-earlier-params`.

A ledger was behind an `apply` of code and a tariff, and another of code alone. Its first code threw once, for a passing cause. The release gave the whole backlog to the last code, so one move was billed by that code at the first tariff.

**Cause.** `mend_spans` assumed that code which has thrown would throw again, and took any later code that came alone for its fix. It did so where the params stayed the same too. `a_fix_from_before_the_quarantine_reaches_the_backlog` needs a takeover, from a log that looks the same.

**Fix.** Only another try tells the two apart. So the leader now rehearses the failed step on a copy of the state, first with the tag's own code. Later code takes over only if the own code fails again and the later code gets through. The leader logs that as a `CodeSpans` note, so nothing new is stored.

**Tests.** `AppliedCode.IsNoFixForCodeThatDoesNotThrowAgain`, which also releases once too early, and `AppliedCode.IsAFixIfItAloneGetsPastTheFailure`.

A model testing this from outside found that only the last code with the same params was tried, and then got all their tags (`release-skips-the-fix`). Each code is now tried in turn, and later ones keep their own tags. `AppliedCode.ThatFollowsAFixKeepsToItsOwnTags` shows it.

**Options.** Marking a repeated quarantine in the log takes two releases for a real fix. It also fails an operator who releases before the cause has passed, since the second release would then give the backlog away.

**Cost.** The failed step runs once more for each code that is tried. A crash cannot be rehearsed without harm, so after one, later code takes over only where the params stay. Across a tariff the release runs the crashing code again, and the quarantine names `--apply-to-backlog`.

**The limit.** A cause that still lasts at the release, and that only the earlier code trips over, is exactly what a fixed bug looks like. The later code then takes over, as the manual says. That is a known issue, until [only an operator chose a fix](trials-and-mending.md).

# The page said untrue things while a shard had no leader

**Found by** a model that used the page in a real browser, and the last row by a test that failed now and then.

| What it showed | Cause | Fix | Test |
|---|---|---|---|
| 89% on time for 10 s after a kill, while `status` had 100% (`kill-invents-late-brakes`) | One survey with no leader counted a whole round as missed. | A round counts only if the survey before it saw no leader either. The new leader counts the ticks that it makes up. | `Trend.OnlyARoundThatBeganAndEnded...` |
| The stored plan's budget, after an `apply` (`old-settings-shown-as-current`) | Only the deciding shard's leader knows the settings. | The page says "settings unknown", and hides limits and maxwaits, until it has heard that leader and no shard has a later version. | `test_an_apply_shows_with_its_version...` |
| No fleet (`fleet-panel-vanishes`) | Only leaders report vehicles. | The panel stays if the plan has pools, or a vehicle was ever seen. It then says that it is incomplete. | `test_a_fleet_with_no_leader_is_incomplete` |
| An empty table for a pattern (`search-by-pattern-finds-nothing`), and "0 a second" before the first round | It searched for text alone, and took no measure for zero. | It takes the patterns of `fleet` too, and says when nothing matches. The rate is a dash until it is measured. | `test_vehicles_that_are_switched_off...` |
| "Kept up to date" under "does not answer" | A failed `why` counted as a fresh answer. That showed only if a question was open as the node died. | It counts as no answer. | `test_a_serving_node_that_freezes_or_dies...` now always asks one. |

The four browser tests failed before. The first row's test uses the new interface, so only its script was seen to fail. That script still failed after the fix, with 94% at a load of about 100, where the lateness may be real. It passed on a quieter host.

**The rest of `kill-invents-late-brakes`.** The lateness was not real: the page had 3,709 misses while every release was on time. A leader's death shows at once, but its heir only in the next readings, 50 ms after the round's end. So a short takeover could be seen in two rounds. A round in which a leader's reading came is now never taken for one without a leader. Besides, a round that was guessed to be missed is taken back if a leader turns out to have counted its work. That alone left the wrong figure on the page for a second. The tests are `Trend.ATakeoverAcrossTheEnd...` and `Trend.WorkThatALeaderTurnsOut...`.

**Cost.** An outage shows in the share on time one round later.

**What is left.** With no pools, a page that is first opened while no shard has a leader has no fleet. Once, at a load of 150 under the address sanitizer, the page never loaded. [That has been traced since](bug-page-tests-on-a-slow-host.md).

# Code ran with params that came with other code

**Found by** a model testing `apply` from outside.

Params and code had a timeline each, and each was edited by its own rules. So a step could run a pair that no file ever had.

| Find or case | How it showed | Fix | Test in `AppliedCode` |
|---|---|---|---|
| `apply-rollback-bills-old-code-with-new-params` | A release gave all tags the latest code and left the params. Bills were 5,000 for 5. | The way back marks its span as withdrawn. A release drops that span with its params. | `ThatFailsInBilling...` |
| A laggard fails in withdrawn code after `apply` has exited (predicted, and seen) | The same. | The same, since the mark is in the log. | `ThatFailsOnlyAfter...` |
| `apply-rollback-keeps-withdrawn-tariff-for-backlog` | The backlog kept the withdrawn tariff. | A backlog is given only after the trial has passed. | `ThatGoesBackLeaves...` |
| `--apply-to-backlog` in a second command (predicted, and seen) | Only the params moved. | It always moves both. | `ComesWithItsParamsToABacklog...` |
| The new code cannot take a federate over (predicted, and seen) | It took the params alone. | It is quarantined at the first tag of those params. | `ThatCannotTakeAFederateOver...` |
| The first stage of a trial (new) | Three members ran new code with old params. | The trial has its own params, which end with it. | `IsTriedWithItsOwnParams` |
| Many guards in one shard (new) | Params came at once, and code in portions. | A federate with new settings gets the code for its next step, and makes none in between. | `ComesWithItsParamsToEachOf...` |
| A fix and params for a quarantined ledger (a lead, and seen) | Its backlog ran new code with old params. | `apply` refuses and names both ways out. A release never takes code across a tag at which params change too. | `deployments.code_and_params_for_...` |

`Apply.KeepsOnePriceAtEachTagThroughRandomCodeAndFaults` now requires each bill to be that of one file.

| Option | Verdict |
|---|---|
| Pass the backlog and the casualties to the way back | A backlog that was behind an earlier tariff has lost that tariff by then. A federate that fails later is missed. |
| A release gives the latest params too | It bills old moves at a new tariff. |
| A federate that refuses the code drops the params | The next leader or the next code would run without them, while the settings say otherwise. |

**Two bugs that this fix caused** were found by a model testing it from outside. In both, a release ran the failing code again.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `fix6-rollback-shields-failing-code-from-its-fix` | The params of the way back counted as a change, though they equalled those before. | The values are compared. | `AppliedCode.ThatWasWithdrawnDoesNotKeep...` |
| `fix6-fix-cannot-reach-backlog-at-its-tariff` | No command took a fix across an earlier `apply` of code and params without moving the tariff too. | Code that is applied alone during a quarantine is the one exception: it gets the whole backlog at the release, unless it was withdrawn. | `deployments.a_fix_reaches_a_backlog_...` |

An empty span marks such a fix, so no stored field was added. Giving it the backlog at once was rejected, since its way back would then leave a mixed pair. Code from before the quarantine, or from a restart, still stops at params that came with other code, since nobody chose it for that backlog.

**Cost.** Format 5 gains `CodeSpan::is_withdrawn`, `SettingsHold::withdraws` and `AppliedCode::tried_params`. With new code, a federate that is named in `--apply-to-backlog` now needs a leader, and gets its backlog one trial later. If `apply` dies in between, it must be repeated.

**Left.** A sound laggard runs the withdrawn pair between the two common tags, which keeps one price at each tag. A shard takes over 1,024 settings in portions, and a failover between two of them can let a federate with no common tag make a step with the new params alone. `--stand-in-for`, and the release of a federate whose state did not load, still give all tags the latest code. Those three were read and not run.

# `replay` judged and counted steps that were not asked for

Models that used the tools from outside found it (`stress5-replay-judges-past-to`, `user5-replay-passes-a-time-with-no-steps`).

**How it showed.** A changed decision after `--to` gave exit 1 with an empty list. A time with no steps gave exit 0 and "3 messages compared", though new code changed one of those three.

**Cause.** Only the listing knew the whole span. The comparison knew its start, and the counts knew nothing, nor whose seat a step was.

**Fix.** One `replay::Scope` decides for each step whether it is judged and counted. A time or a vehicle with no step to rerun gives exit 1. Steps with no snapshot before them are counted as not compared.

**A wrong guess.** The first attempt went by the time at which an entry was sealed. `history` goes by the clock reading before each step, which is earlier, so the last decisions of a range were lost. The existing test of ranges caught that.

**Tests.** `recording.replay_judges_and_counts_only_the_steps_that_were_asked_for`, on logs and boxes and with `--vehicle`, and `recording.replay_says_how_many_steps_come_before_the_first_snapshot`. Both failed before.

**Cost.** A replay scans each batch once more.

# `replay` judged and counted steps that were not asked for

Models that used the tools from outside found it (`stress5-replay-judges-past-to`, `user5-replay-passes-a-time-with-no-steps`).

**How it showed.** A changed decision after `--to` gave exit 1 with an empty list. A time with no steps gave exit 0 and "3 messages compared", though new code changed one of those three.

**Cause.** Only the listing knew the whole span. The comparison knew its start, and the counts knew nothing, nor whose seat a step was.

**Fix.** One `replay::Scope` decides for each step whether it is judged and counted. A time or a vehicle with no step to rerun gives exit 1. Steps with no snapshot before them are counted as not compared.

**A wrong guess.** The first attempt went by the time at which an entry was sealed. `history` goes by the clock reading before each step, which is earlier, so the last decisions of a range were lost. The existing test of ranges caught that.

**Tests.** `recording.replay_judges_and_counts_only_the_steps_that_were_asked_for`, on logs and boxes and with `--vehicle`, and `recording.replay_says_how_many_steps_come_before_the_first_snapshot`. Both failed before.

**Cost.** A replay scans each batch once more.

**A bug that the fix caused.** A model testing the fix found that `replay --to` passed code which changed only the state (`fix6-replay-to-passes-changed-state`). A C++ state is compared at a snapshot, and every entry after the span was dropped. The replay now reads on until each federate has had a snapshot or a later step. If the step comes first, no record has the state that the span left, and black boxes are not played past `--to`. So new code that passes with `--to` gets a remark. The test is `recording.replay_reads_on_to_the_snapshot_of_the_state_that_a_range_left`.

The fix had also let `a_federate_that_only_the_logs_have_joins_in_from_its_snapshot` take any number of lacks. It now wants exactly one for each jump in the ticks.

**What the fix had missed.** A model testing it from outside found that `replay --vehicle` blamed a vehicle when new code threw in the next holder's step (`replay-blames-vehicle-for-next-holder`). Failures were filtered by time alone. A throw in an earlier holder's step was blamed too, and left the federate broken, so the vehicle's own steps were never rerun. A failure now counts only in the tenure that has it, and one of another holder's is forgotten at the next sign-on. The test is `recording.replay_blames_a_throw_only_on_the_holder_whose_step_it_is`. It costs nothing.

# A live apply charged a backlog twice

**Found by** a model testing [the fix for late moves](bug-late-move-gets-parts-of-two-releases.md) from outside, as `live-apply-charges-backlog-twice`.

An `apply` moved a tax from a `complete` ledger to the next stage, which was not `complete`. An earlier move paid it in both.

**Cause.** Only federates that a `complete` one can see got the common tag. Later stages got the new release at once, or even before the ledger, in the first stage of the trial.

**Fix.** The stages after a `complete` federate get the common tag too (`src/tools/apply/stages.cpp`). That ends at a federate which may time billing out and has work of its own, such as a guard. It must not hold at a tag, and billing that is behind is tardy there anyway. The other stages already wait for senders that hold at the same tag.

A later stage follows its ledgers if `--apply-to-backlog` names them all. Otherwise that option would have made the tax vanish.

New params for a sink are no longer live if billing before it changes too. They take `--stop`, which checks for late work, or the operator's consent.

**Tests.** In `deployments`: `a_live_apply_gives_a_stage_that_is_not_complete_the_common_tag`, `a_later_stage_follows_a_ledger_that_gives_its_backlog_the_new_params` and `a_sink_gets_params_ahead_of_its_ledger_only_with_consent`. `Stages.*` shows where billing ends.

**Cost.** Later stages miss the first stage of a trial, get params about a second later, and need their shard within reach. Params that fail there need `--apply-to-backlog`.

**A regression**, found by a model testing this from outside (`released-ledger-loses-moved-tax`). The fix for a quarantined ledger gets its whole backlog, and the next stage now kept its earlier params for that. So a tax that the same file moved there was never charged. `apply` now refuses such a file until the operator says which is meant (`deployments.a_fix_with_params_for_a_later_stage_needs_a_word_on_the_backlog`).

It is still lost if the release came before the quarantine, or moves the tax into the stage's code (`earlier-fix-loses-moved-tax`). The first needs the ledger's log to say that its code came with another shard's params, which is a new stored field and was not built. The common tag stays, since the double charge needed no bug in the ledger.

**Open:** a charge that moves into a sink's code (`sink-charges-backlog-twice`). No fix was built, since both rules that a node could follow are wrong for some release:

- Earlier code for earlier tags would deliver a backlog by the code that the release is meant to mend, or to a destination that it has retired. A sink that throws is tried again without end, so it would never get its fix. Falling back on the new code after a throw would reprice at each network error.
- A refusal would hit nearly every release, since a sink usually shares its ledger's module, and the fingerprint cannot say which of them was edited.

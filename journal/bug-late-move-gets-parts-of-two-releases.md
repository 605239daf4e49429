# A late move ran through parts of two releases

**Found by** a model testing [the fix for late moves](bug-late-move-gets-price-of-change.md) from outside, as `late-move-gets-half-of-each-release` and `late-move-gets-old-params-on-new-slots`. That fix caused both.

A release moved a tax from a ledger to the next stage, and a late move paid it twice. Another moved a guest into a slot that the earlier params let ride free.

**Cause.** `keep_tariffs_of_late_work` judged each federate alone, and supposed that only a list in `Params` can name a slot.

**Fix.** It first finds the stages that can only run the new release: those that are new, rewired, unable to go back, or named by `--apply-to-backlog`. Every stage that passes late work to or from one of them gets the new release too. The tests `deployments.a_late_move_*` show it for an edited stage and a moved slot. A new `complete` stage behind a late client was already refused. Removed stages, output widths, migrations, `--apply-to-backlog` and Python that cannot run beside take the same path, and have no test with two stages.

**Options.** One decision for the whole federation is simpler, but an unrelated migration would reprice every ledger. Requiring the very same connections would do so whenever a vehicle is added, so clients may come and go as long as no other connection moves.

**A second fix.** A stage that no `complete` federate sees still had the new release at once. Now every stage after a `complete` one keeps its part too. If it cannot, the change is [refused](bug-late-move-gets-price-of-change.md). A stage whose code alone differs has no say over its senders, or a display in the ledgers' module would tie them all together. The tests are `deployments.a_late_move_keeps_the_earlier_release_in_a_stage_that_is_not_complete` and `a_late_move_pays_once_if_a_fee_goes_to_a_new_stage`.

**Cost.** More changes need `--apply-to-backlog`. Exports carry the C++ module of every federate that has an input.

**Left**, as known issues:

- A sink always runs the latest code (`sink-charges-backlog-twice`). A live `apply` has [a fix of its own](bug-live-apply-charges-backlog-twice.md).
- A late move can hit a bug that the same stop fixed, if params came too (`late-move-hits-bug-that-stop-fixed`). The fix with the earlier params would again be half of each release. The fix with its own params is a silent wrong price. So only an operator can choose, and the quarantine now names `--apply-to-backlog` (`deployments.a_late_move_that_hits_a_fixed_bug_names_the_way_out`).

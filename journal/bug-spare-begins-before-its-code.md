# A spare ran new params with old code

**Found by** a model testing the fixes of `apply` from outside, as `spare-runs-new-params-with-old-code`.

One `apply` brought code and a price, and put a spare account in use. Spares began before all other edits, with the file's params, so that account billed with a pair that no file had. After a rollback it did so for good.

If a spare would get both code and params, the spares now begin after the code has passed its trial, and not at all if it goes back. `deployments.a_spare_begins_only_with_code_and_params_of_one_file` shows both.

| Option | Verdict |
|---|---|
| Begin first, with the earlier params | Those of a spare row are placeholders. |
| Begin first, with the new code | A beginning cannot be undone, and a rollback would have no params to give it. |
| Always refuse | Adding a customer along with a release is ordinary use. |

**Cost.** What is sent to a spare is dropped. If the same file gives new code or params to one of its senders, those may tell it to send there during the trial, and no order is safe. That file is refused before anything changes, or takes a stop if `--stop` is given. `deployments.a_spare_does_not_begin_after_a_senders_new_code` shows that.

At first only a sender's params counted. A model testing the fix from outside lost 13 of 106 moves to a router's new code, in `spare-misses-new-codes-charges`.

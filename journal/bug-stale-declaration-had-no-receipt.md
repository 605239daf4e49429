# A saved end of stream had no receipt, or a false one

**Found by** a model testing the clients from outside (`clients7-saved-end-gets-false-receipt`).

**How it showed.** On a port with `stale_after`, an `end` waited out a restart and was saved. `publish` printed nothing for it, or `"saved":false`.

**Cause.** The outbox merges a port's stale items into one that has their progress. It marked them all as dropped, though a declaration loses nothing by that.

**Fix.** Only messages count as dropped. A merged declaration stays unsaved until the item that stands for it is saved, and then gets its receipt. This holds for `advance` too. Never merging declarations would be simpler, but they would fill the window in a long outage.

**Test.** `Outbox.StaleDeclarationsTravelAsOneAndEachGetsItsReceipt`.

**Cost.** In an outage, a publisher with `on_saved` keeps 8 bytes for each stale declaration.

# A slot passed to another sender, with its balance

**Found by** a model testing the operator's tools from outside (`operator-slot-given-to-another-sender`).

A ledger kept balances by slot. Port `bolt` was removed and `corex` added in one change, which exited with 0, and corex's first charge of 7 left it 5,007.
Renaming the ledger's input while sorting a keyed table did the same to every member.

## Cause

A shift was counted by connection: one that exists on both sides and has another slot. A slot that goes from a removed connection to a new one has no such
connection, and after a port's renaming no connection matches at all.

## Fix

`shifted_slots.cpp` compares by slot. Besides a connection that moves, it counts a new connection on a slot that the port had, and each slot that a port loses. The last covers
"remove now, add later", and a renamed port. Outputs count too, with their durable subscribers. One that only joins the readers of a slot takes nothing, and is not counted.

| Option for "remove now, add later" | Verdict |
|---|---|
| Keep the slot vacant, as for keys | No refusal, but a bank that shrinks and grows again would lose `slot == index` in silence, and so would migrations that expect a fresh numbering. |
| Store each port's greatest width | Refuses only at the later change, but is a stored field that no earlier folder has. |
| Count the loss | Chosen. It needs no history, and asks at the moment when the operator knows whose balance is orphaned. |

For an output whose slots the file gives, a plan does not show whether a vacant slot is reserved. So there the refill is counted, even if nobody ever had that slot.

A model that tested this fix found two cases that it had left (`fix1-slot-passes-behind-one-sender`, `fix1-actions-carried-over-shifted-slots`). A wide input that is wired to another slot of the same sender
has another owner too. I first excused a sender that migrates, but a new `state_version` need not rearrange anything (`fix3-sender-version-excuses-reader`). And a federate with no state can hold a slot in a scheduled action.

**Cost.** To remove the last unkeyed sender of a federate that has a state now takes `--shift-slots`, a migration or `--drop-state`.

**Tests.** `tests/change/owners_test.cpp`: all failed before. `Fleet.AStateIsNotKeptUnaskedWhereSlotsShift` had asserted that the last sender may go unasked, and now asserts the refusal.

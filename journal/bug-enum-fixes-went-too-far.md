# What a tester found in the fixes for enumerators

A model testing the fixes from outside found the first four. All but the third were regressions.

## A noted name outlived its code

**How it showed.** 2 was FAST, was dropped, and became STOP once no kept version had FAST. All nodes started. Then a client with STOP was refused, one with FAST was misread, and a new disk refused the running code.

**Cause.** A gain was compared with kept code alone, while the `facts` file went on telling the first name.

**Fix.** The note counts as one more kept version, so that start is refused. To note the new name instead would misread messages that still wait with the first.

**Cost.** Deleting `code/NAME` no longer frees a number. That takes a `change`.

**Test.** `Ends.ANameOutlastsTheCodeThatHadIt`.

## `kV` passed for `mV`

**Cause.** A `k` could stand against any prefix, so that `kClear` would be `PATH_CLEAR`.

**Fix.** That is undone. Excluding prefixes of one letter would still take `kLow kHigh` for `TOO_LOW TOO_HIGH`, and a refusal does less harm than a misreading.

**Cost.** `kClear` is refused beside `PATH_CLEAR` again: `same-values-refused`.

**Test.** `Ends.MayNotHaveDifferentPrefixes`.

## A prefixed name had two numbers

**How it showed.** `kBlocked = 1` was connected with `BLOCKED = 20`.

**Cause.** Where neither number was known at the other end, only names with no prefix were compared.

**Fix.** That bound is gone. A name that matches its own number in the other's whole enum is still let alone, so `TOO_LOW TOO_HOT` may gain `HOT`.

**Test.** `Ends.GiveNoNameTwoNumbers`. An earlier edit had left it with no prefixed name at two numbers, and it now has two such cases.

## A node that asked for facts ignored SIGTERM

**Cause.** The wait of 5 s never looked for the signal.

**Fix.** It looks every 50 ms, and exits with 0. Only to end the wait would keep code that nobody had compared.

**Test.** `GainsDeathTest.ANodeThatIsToldToLeaveWaitsForNoAnswer`.

## Open: a stale peer bars the right code

The author of [the comparison on a new disk](bug-edit-passes-for-inherited-enum.md#a-new-disk-compared-nothing) saw this: `stale-peer-bars-right-code`.
Under a plan with no facts, a node notes its whole module, also types that it never runs. If only stale copies are left, the new disk cannot tell its right code from an edit.
The script was meant to replace a disk, but showed it sooner: at the upgrade, on the node of a pinned sink that started last.

| Option | Verdict |
|---|---|
| Undo the comparison | A drive would obey GO for STOP again, which is worse than a refusal. |
| Note only the types that a node runs | Nobody would speak for a pinned sink, with the same result. |

The finds that this closes are `noted-name-outlives-its-code`, `kilo-passes-for-milli`, `prefixed-name-has-two-numbers` and `asking-node-ignores-sigterm`.

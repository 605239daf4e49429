# Python values and classes that were misread

Found by models testing the clients and connectors from outside. Each test, in `codec_test.py` or `loading_test.py`, was seen to fail first.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `links-python-namedtuple-fields-swapped` | `Row(cents=1250, account=7)` was booked to account 1250. | Any tuple went by position. | Another named tuple goes by name. |
| `links-python-subclass-params-ignored` | A heavy vehicle ran with its parent's margin. An overridden reaction never ran. | A hint in any base beat a nearer nested class, and marks were read only from the overriding method. | The nearest class decides both. |
| `links-python-caught-misfit-quarantines` | A fallback after a caught `ValueError` was "written twice". | The output was marked before the value was encoded. C++ had the same. | It is marked afterwards. |
| `clients-python-misfit-errors-lack-field` | `10**400` and half a surrogate pair raised errors with no field. | Only `TypeError` was translated. | Overflow and Unicode errors are too. |
| `connectors-python-enum-stops-federate` | One saved message with an unknown number stopped its federate for good. | The decoder called the enum's class. | It makes a stand-in of that class, which equals no member. |

For the enum, refusing at the port would need the members in the schema, which is stored and fingerprinted, and a C++ sender could still send any number. A plain `int` could not be kept in a state or sent on. So a Python enum now behaves as a C++ one does. Params are still refused.

**Cost.** New code that drops a member no longer fails to load a state that holds it.

**Not fixed then**, but [later](bug-python-repeated-key-dropped.md). `links-python-repeated-key-dropped`: a message with one key twice loses the earlier entry in a `dict`. The port cannot refuse it without a mark in the schema, and raising would stop the federate for good.

## A flag dropped the bits that it lacks

**Found by** a model testing the clients from outside (`python-flag-drops-unknown-bits`). Fault bit 8 arrived as no fault.

**Cause.** The decoder took whatever the enum made of a number. In Python 3.11.2 a `Flag` strips unknown bits without raising, and both kinds of flag wrap a negative number.

**Fix.** A flag that comes out with another number is a stray with the number that was sent, and is refused in `params`. An `Enum` whose `_missing_` picks a member still gets that one, since its author chose so.

**Cost.** One attribute is read for each enum that is decoded. Steps that were made with the dropped bits may replay differently.

**Test.** `test_a_flag_keeps_the_bits_that_it_lacks`, which failed before.

### Operators, and a flag that asks to conform

**Found by** a model testing that fix. `state.faults |= fault` latched 0 for an unknown bit (`python-flag-latch-drops-unknown`), and a flag with `boundary=enum.CONFORM` got strays, so a lookup by it missed (`python-conform-flag-gets-strays`).

**Fix.** A flag follows the rule of a plain enum: what it lacks is kept, unless its author chose otherwise. `CONFORM` is such a choice, as `_missing_` is. `STRICT` and `EJECT` are not: one would stop the federate at a saved message, and the other gives an int that no state can hold.
Once a class has a stray, its `|`, `&` and `^` keep all bits if an operand is one. Other operands get Python's result, so nothing depends on when the first stray came. Operators that the class defines itself are left alone.

In Python 3.11.2 `CONFORM` is the default, and a class does not show whether it asked. So there the package notes the argument as each enum is made, and reads the source of one that a client made earlier. Making `STRICT` the default, as later releases do, would have changed installed code.

**Cost.** Steps that dropped such bits replay differently. Operators of a class that has had a stray take one more call.

**Tests.** Three in `codec_test.py`, which failed before.

**Open** (`python-flag-complement-drops-unknown`). `faults &= ~Fault.HOT` clears unknown bits too, as it does for an `IntFlag`. `~Fault.HOT` is the very object `Fault.WET`, so `&` cannot know which was meant, and another `~` would break programs that have no strays.
Two other `~` were built as prototypes, over the real codec. Both made `9 & ~HOT` give 8, and both failed.

| `~` gives | What broke |
|---|---|
| All other bits, as in C++ | `~HOT == WET` was false, `~(HOT \| WET)` was true, and a message of `~HOT` held -2 for 2. Programs with no strays would answer differently. |
| A marked copy that equals `WET` | `~HOT is WET` was false. The mark was lost in a snapshot, so a mask in a state gave 8 before a restart and 0 after it. |

While `~HOT` is `WET`, as Python promises, no `&` can give 8 for one and 0 for the other. Reading the caller's instruction would make `faults & ~Fault.HOT` differ from the same with the mask in a variable.

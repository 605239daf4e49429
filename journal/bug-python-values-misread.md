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

**Cost.** One attribute is read for each enum that is decoded. Steps that were made with the dropped bits may replay differently. `|`, `&` and `^` are still Python's, and drop those bits from their result.

**Test.** `test_a_flag_keeps_the_bits_that_it_lacks`, which failed before.

**Open** (`python-flag-latch-drops-unknown`, found by a model testing that fix). `state.faults |= fault` latches 0 for an unknown bit, since the operators call `Flag(value)`, which drops it. `IntFlag` keeps it. No fix was tried, for lack of time: it would have to change the operators of the user's class.

**Open** (`python-conform-flag-gets-strays`), and caused by that fix. A flag that asks for `boundary=enum.CONFORM` gets strays too, so a lookup by it misses. The plan was to exempt such a flag. But in Python 3.11.2 `CONFORM` is the default, and each class gets its own `_boundary_` whether it asked or not, so the two cannot be told apart. Exempting both would bring back the unknown fault that reads as none, which is worse.

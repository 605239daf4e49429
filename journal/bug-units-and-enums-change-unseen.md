# New code read saved bytes as something else

Closes `change-misreads-units-and-enums` and `restart-swaps-state-fields`. Found by a model testing the operator's tools from outside.

**How it showed.** A queued stay of 60,000 ms was billed as 60,000 s after its field's type changed, and `change` saw no difference. A ledger whose `State` listed its two fields in the other order went from 900 to -900, and `restart` succeeded.

**Cause.** A schema describes an enum, and any duration but `tw::Duration`, as its bare integer. A `State` had no description at all: only `state_version` spoke for it.

## Fix

Each type gives *facts*: pairs of a subject and a sense, such as `.span unit` and `1/1000 s`. Two versions disagree only if they give one subject two senses.
So an enum may gain a value and lose it again, and a module that gives no facts passes. Each enumerator is two facts, one by its name and one by its number.

| Where | Compared with |
|---|---|
| A start | The plan's facts, for ports and actions. Sinks take new code at once, so that cannot wait for a handover. |
| A federate's move to new code, or a stand-in | The earlier code's, or the plan's if that is gone. The federate keeps its code. |
| `change` | The same. Such messages and states are listed as losses. |

| Option | Verdict |
|---|---|
| Put them in the schema | Changes the modules' interface and every stored plan's types, and kept code must still load. |
| Only ask the kept code | A replaced disk has none, and sinks' code is not kept. |
| Only the plan | A plan of format 2 has none, so every existing federation would stay exposed until its next change. |
| A digest in each snapshot | Nine bytes for each federate and round, and a digest cannot let an enum grow. |
| The enum's name | It misses a value put in at the front, and refuses a harmless renaming. It is used only if no enumerator is seen. |

An earlier entry said that C++20 cannot see enumerators. It can: `__PRETTY_FUNCTION__` spells a template argument by its name if it has one. 272 numbers are tried for each enum.
Clang refuses a `static_cast` outside the range of an enum with no base, even in a `requires`, but takes `std::bit_cast`.
The object whose fields' addresses give their names is now never built: a `State` of 16 MB had put 16 MB into the module's file.

Python's names were put in lower case, so an enum with `mW` and `MW` contradicted itself and no node started (`fixd-python-enum-case-never-starts`, found by a model testing the fix).
Such members now give no fact by that name. Every member gives one by its exact spelling, so a swap of the two is still refused. `test_members_that_differ_only_in_case_...` failed before.

**Tests.** `tests/code/facts_test.cpp`, in both languages, and `tests/sdk/facts_test.cpp`. With each comparison taken out in turn, these missed five: a stand-in, ports at a move, the kept code's facts in `change`, actions and subscribers' messages. Each now has a test that fails without it, the last two in `Carried`.

**Cost.** Format 3: `ShardSpec::facts`, which the fingerprint leaves out, and `SavedShard::facts`. To rename a field of a `State` or an enumerator now takes a change, since that cannot be told from replacing it. `change` loads the kept code of every federate.

**Left.** A C++ module must be rebuilt to give facts, so its first version after the upgrade is compared with nothing. Under a plan of format 2, a sink's inputs are not compared until the first change. A field that keeps its name and type and means something else cannot be seen.

## What a test of the fix found

A Python enum with `mW` and `MW` kept every node from starting (`python-enum-case-never-starts`). Names were put in lower case, so the facts contradicted themselves.
A name that two members share is now left out, and each exact spelling is a fact of its own. Keeping the case only where names clash was tried first: it refused an enum that gains `mw` beside `MW`.
`test_members_that_differ_only_in_case...` was seen to fail without the fix.

An enumerator that a `restart` adds never reaches the plan, so a sink is compared with nothing when a later one renumbers it. That has [a fix of its own](bug-sink-misreads-grown-enum.md).

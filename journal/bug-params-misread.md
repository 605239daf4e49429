# New code read the planned Params as something else

Closes `params-unit-misread`. Found by a model testing the connectors from outside.

**How it showed.** `hours free_stay = 2h` became `minutes free_stay = 2h`, and a node with `--module` ran with two minutes. A Python enum gained a member in the middle, and `params.mode = 1` became another mode.

**Cause.** [Facts](bug-units-and-enums-change-unseen.md) covered ports, actions and the State, but not Params.

**Fix.** Federates, sinks and drivers give the facts of their Params, under a name that no port can have. So all that compares ports compares them too: the node does not start, and `change` lists the difference and plans the file's values anew.
Converting the planned values was no option, since the same number in the file may be meant either way.

**Tests.** `SameParams` in tests/code/params_test.cpp, and one in python/tests/facts_test.py. Those that expect a refusal failed without the fix.

**Cost.** To rename an enumerator of Params takes a change. Format 3 has the same layout, with more facts.

**Left.** A plan of format 1 or 2 has no facts. Until its first `change`, new code is compared only with kept code and with [the first start after the upgrade](bug-sink-misreads-grown-enum.md#an-inherited-name-came-back), and a C++ module that was built for an earlier release gives none.

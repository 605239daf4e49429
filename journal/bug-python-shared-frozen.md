# A Python state came back changed, or not at all

**Found by** a model testing the connectors from outside (`python-shared-frozen`). The second fault was a lead, from the same one in [C++](bug-state-cannot-load.md).

## A shared tuple or frozen dataclass came back as two

After a restart `job is not current` changed its answer, and a crane reported 70 tonnes for 50. Only mutable objects had back references.

A state is now followed by a list of its aliases, if it has any. Older states simply lack it. The list had been [turned down](bug-python-answers-change-on-restart.md), because a restored state shares nothing with the module's constants, so sound copies would write different lists and be quarantined.
The way out is that a replay compares a snapshot without its list. That is also what lets it pass an older release's snapshots.

The list begins with a mark of 8 bytes. Without it, `saved.read` of a type that lacks a last field could have taken that field for an alias.

**Cost.** Saving looks each tuple up in a hash table, as it did each list. A state with aliases has 8 bytes more for each, and is read twice.

**Left.** `self.state.job is IDLE`, for a constant `IDLE`, was still false after a restart, until [later](#a-constant-came-back-as-a-copy). A snapshot would have to name constants, and new code may rename them. Equal content cannot stand in for a name, since two sentinels are equal.

## A list of items that take no bytes was saved, and did not load

That is an empty frozen dataclass, an empty tuple or `None`. The decoder refused a count over the bytes left. A state's count comes from no stranger, so it is now believed.
A message with such a list was sent, and stopped its reader for good. Now `set` and `publish` refuse it, exactly when a reader would.

**Tests.** In `codec_test.py`: `test_shared_tuples_...`, `test_items_that_take_no_bytes_come_back` and `test_a_list_that_nobody_could_read_is_refused`. In `loading_test.py`: `test_a_shared_frozen_record_outlives_a_restart_...`. All failed before.

## A constant came back as a copy

That is `python-constant-lost-at-restart`. The states `State(IDLE)` and `State(Job(0))` answer `job is IDLE` differently and are saved as the same bytes. So no way of loading can be right for both, and a fix must store more.

| Without storing more | Why not |
|---|---|
| Load a value that equals one constant as that constant | It is then wrong for a fresh `Job(0)`, and makes two such values one. |
| Copy the state after each step, so that `is` is always false | Each step would cost as much as a snapshot, and programs that work until a restart would never work. |
| Refuse a state that holds a constant | Every default and every literal tuple is one, and most programs compare with `==`. |

**Fix.** A state is followed by a list of the constants that it holds: for each, its number among the frozen objects, and a path such as `.kinds.IDLE`, `.Crane.PARKED` or `params.home`.
`_constants.py` finds the paths by walking the module once its top level has run: globals, companions, classes, containers and functions' defaults. No path has a private package's name.
Loading takes the named object only if it is saved as the same bytes, and else keeps the copy, so new code may rename or change a constant. A replay ignores the list, as it does the aliases. `saved.read` and a tardy handler's copy heed it.

The list stands before the aliases, which run to the end. What lies within a named constant is not listed, or a state that holds one large table would grow several times over.

**Cost.** A state has 8 bytes and a path for each constant. Loading one that has any encodes it once more. A module whose states have tuples or frozen records is walked as it loads, in time and memory that grow with its globals.

**Left.** These still come back as copies: a constant that can be changed, such as a plain dataclass, which is a global that federates would share; one in a state that an earlier release saved; one of a file that only a handler imports. `python-handler-constant-copied` shows the last. An attempt at it [failed](#running-a-handlers-file-early-failed).
So do all of a state's, if one of them has a list that another field shares, since only a copy keeps that.

**Tests.** `constants_test.py`, of which three failed before. The fourth guards the shared list.

### The paths were long, and changed with the imports

Both were found by a model testing that fix.

| Find | Cause | Fix |
|---|---|---|
| `fixa-constant-walk-eats-memory`: 10,000 linked segments took 1.5 GB | Each object's whole path was kept, whatever its type. | A path of over 120 characters is replaced by its hash. Only the types that the state can hold are named, and a collection of plain values is not entered. |
| `fixa-constant-lost-by-new-import`: one more import made `job is IDLE` false | The path was the first from the module, such as `.idle().module.IDLE`. | The walk starts from each companion too, in the order in which they finished, so it is `<jobs>.IDLE`. If new code lacks that, the module's own `.IDLE` is tried. |

Storing all of a constant's paths would survive more edits, but grows each state and changes its layout.

**Cost.** The walk is made once for each set of such types among a module's states. For a dict of 500,000 pairs of tuples it took 1.9 s and 35 MB, or about 150 MB in Python alone if the state can hold a tuple.

**Left.** A constant that moves to another companion comes back as a copy, unless the module imports it by name.

**Tests.** `test_new_code_may_reach_...`, `test_it_may_move_...` and `test_the_names_of_deep_constants_...`, which failed before.

A snapshot with the earlier names, such as `.kinds.X`, gives a copy of that constant (`fixh-upgrade-loses-constants`). No release wrote those names, so they are not tried.

### Another module's file named a constant

A model testing that fix found it (`fixh-constant-named-by-other-module`). The walk started from every file of the folder's shared library, so a constant could be named by a file that only another module imports. A kept version lacks that file, and restored a copy.
The walk now starts only from the module's own companions. `test_a_file_of_another_module_does_not_name_it` failed before.

### Running a handler's file early failed

For `python-handler-constant-copied`, `constants_of` was made to import each of the module's files before its walk. That is four lines, and the known issue's script passed.
But a file is often imported late because it must not run everywhere. A trial had a `motor.py` that only one function imports. `check` now ran it, and refused the module when that file exited for lack of a motor. It had passed before.
Catching the exit would not stop the file from opening a device on each host, so the change was dropped.

Another way is to extend the table of constants at each late import, and to import a file when a saved state names it. That was not built. The native table is made once, at the declaration, and a load would still run the file before any handler has asked for it.

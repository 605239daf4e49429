# A spool's file knew no units or enumerators

**Found by** a model testing the spool from outside (`spool-command-refuses-enum-names`). `publish --spool` refused an enum's name.

**Cause.** The file kept only the type's shape.

**Fix.** It keeps the units and enumerators of both the program and the port. The command uses those, and asks the nodes for a name that it lacks.

**Elsewhere.** Moves that one program had spooled were sent by a later one with other units or enumerators, and so changed their meaning. That is now refused while the file has any message. The cost is a new file after such a change.

**Tests.** `SpoolFile.RefusesOtherUnitsOrEnumeratorsForTheMovesThatItHas`, and the enum's case in `python/tests/spool_test.py`.

**The refusal of a new name was undone.** A model that tested this fix from outside flushed a spool and renamed an enumerator in a change (`fix6-renamed-enumerator-strands-spool`). The spool went on taking moves, and could never send them. To look only at unsaved moves, or only at the values that they hold, would not do, since a vehicle takes such moves before it hears of the change. So a new name for a number now counts as a rename, and only other units or another number for a name are refused. The cost is that a number which gets a new meaning under a new name is not noticed, as before this fix. `SpoolFile.SendsItsMovesThoughAnEnumeratorIsRenamed` shows it, and the other refusals have since given way to [a translation](bug-spool-across-other-units.md).

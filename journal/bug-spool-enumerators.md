# A spool's file knew no units or enumerators

**Found by** a model testing the spool from outside (`spool-command-refuses-enum-names`). `publish --spool` refused an enum's name.

**Cause.** The file kept only the type's shape.

**Fix.** It keeps the units and enumerators of both the program and the port. The command uses those, and asks the nodes for a name that it lacks.

**Elsewhere.** Moves that one program had spooled were sent by a later one with other units or enumerators, and so changed their meaning. That is now refused while the file has any message. The cost is a new file after such a change.

**Tests.** `SpoolFile.RefusesOtherUnitsOrEnumeratorsForTheMovesThatItHas`, and the enum's case in `python/tests/spool_test.py`.

# Only the first module got the rounding that a shared file set

**Found by** a model testing an [earlier fix](bug-python-answers-change-on-restart.md) from outside (`python-second-module-loses-rounding`). Two modules imported `money.py`, and billed 12.5 as 13 and as 12.

**Cause.** Each module's top level has a context of its own, but a file that they share runs once.

**Fix.** A file that names `getcontext`, `setcontext` or `ContextVar`, or imports one that does, is not shared. Each later module runs a private copy, as earlier code always did.
Reading that code showed a second way: a module whose bytes were the same in two kept versions was run again, but its companions were not. It is now run once.

| Option | Why not |
|---|---|
| Give the second module the first's context | It would get the first's own settings too. |
| Note what the import changed, and repeat that | It changes nothing if the first module has already set the same. |
| Run each import in a fresh context, to see what it sets | A file that computes constants would no longer see its importer's precision. |
| Share nothing | Sinks of two modules may share a bus through a global. |

My first version still shared what such a file imports, so its second run added a surcharge to the first module's table: 110 for 105 (`fixa-shared-file-runs-twice`, found by a model testing the fix). All that imports tie to it is now private too.

That broke too: each module judged by its own files alone. A third one shared `kinds` with the first and `rules` with the second, whose `rules` had imported a private `kinds`. An enum was unequal to itself, and a guard said "go" (`fixe-python-third-module-gets-two-copies`, found likewise).
Now a file is shared only if neither its owner nor the newcomer has it tied to such a file. Both sets are closed under imports, so whatever a shared file imports is outside both.

**Cost.** Two modules no longer share the globals and classes of such a file. Steps that the second made with the wrong rounding replay differently.

**Left.** An installed package cannot be run twice, so what it sets on import still reaches one module.
By reading: a shared file that imports one which is private for its name (the standard library or another folder has it) brings along its owner's copy of that.

**Tests.** `test_rounding_that_a_companion_sets_...`, `test_a_third_module_sees_one_copy_...` and `test_a_module_that_two_kept_versions_have_...`, which failed before.

## Still open

A model testing the last repair found two more ways to see two copies of one file. `python-import-by-name-gets-other-copy` is new with that repair: `import_module` and `pickle` go round the private copies.
`python-stdlib-name-gets-two-copies` is older. The repair stays, since the bug that it mended needed only plain imports.
Private copies have now given a wrong answer three times. Refusing a shared file that names a context, with the way out, may be sounder than a fourth repair.

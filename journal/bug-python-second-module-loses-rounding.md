# Only the first module got the rounding that a shared file set

**Found by** a model testing an [earlier fix](bug-python-answers-change-on-restart.md) from outside (`python-second-module-loses-rounding`). Two modules imported `money.py`, and billed 12.5 as 13 and as 12.

**Cause.** Each module's top level has a context of its own, but a file that they share runs once.

**First fix**, since [replaced](#one-copy-of-each-file). A file that names `getcontext`, `setcontext` or `ContextVar`, or imports one that does, is not shared. Each later module runs a private copy, as earlier code always did.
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

## One copy of each file

A model testing the last repair found two more ways to see two copies of one file. `import-by-name-gets-other-copy` was new with that repair: `import_module` and `pickle` went round the private copies.
`stdlib-name-gets-two-copies` was older. Private copies had now given a wrong answer three times, and could not help an installed package (`python-package-rounding-reaches-one-module`).

**Cause.** Running a file again was the only way to get what it sets, and each module chose for itself which copy a name meant.

**Fix.** No file is run again for its context. The present modules of a folder share one `Library`, which alone says what a name means, to `import` statements and to `import_module`.
While a top level runs, `_contexts.py` notes each file's imports, and what it sets. A later import of that file or package repeats those steps, once for each module, as if the module had been loaded alone. Earlier code thus gets a package's rounding too, which it had lacked.

| Option | Verdict |
|---|---|
| Refuse a shared file that names a context | It would refuse sound programs, and miss installed packages. |
| One context for all modules, as in one program | Earlier code is run alone, so it would replay differently. |
| Compare the context before and after an import | It misses the second of two files that set the same rounding, for a module that imports only that one. |
| Put in a subclass of `Context` that notes assignments | A context that exists no longer heeds `DefaultContext`. |
| Watch the fields of `decimal.Context` itself | Taken. |

A file that reads a field and then sets it, or calls `setcontext`, might do otherwise on other settings, and cannot be asked. It is repeated if the field is as it found it. Otherwise the module is refused as it loads, and told to import that file first.

**Cost.** That refusal. Two modules share such a file's globals again, as in plain Python. Reading or setting a field of a `decimal` context runs a Python function; arithmetic does not. It leans on `importlib`'s private `_load_unlocked`, as the host leans on other parts of Python 3.11.

**Left.** A constant that a shared file computes has its first importer's precision. An import in a handler sets the context only of the first federate to reach it. A `ContextVar` that a file sets to the very object that it already holds is not noted.
`pickle` finds a class by its plain name, so bytes that name a companion give earlier code the present class.

**Tests.** `contexts_test.py` compares a second module's context with plain Python's. In `loading_test.py`: `test_a_later_module_gets_the_same_copy_...`, `test_modules_share_a_file_that_has_a_standard_name` and `test_rounding_that_an_installed_package_sets_...`. The three failed before, and so did `contexts_test.py`.

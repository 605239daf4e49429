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

## Steps on objects, in place of values

A model testing that fix from outside found three regressions. All came from repeating only the values that a file had left in the context.

| Find | How it showed | Now |
|---|---|---|
| `python-conditional-precision-lost` | `if prec < 40: prec = 40` set nothing for its first importer, so the second kept 28 digits. A trap was missed likewise. | Each reading is a step, whether or not anything is set. The second module is refused if it would have read something else. |
| `python-shared-context-changes-other-module` | A module set `money.CONTEXT.prec`, and changed the other module's arithmetic and not its own. | `setcontext` is repeated with the same object, and each module keeps a copy once its top level ends. |
| `python-default-context-refused` | A file that set `DefaultContext` was refused for the second module, which found it changed already. | Each top level finds `DefaultContext`, and every context that was installed, as they were at first. Afterwards they have what was last assigned, like any global. |

The rule is the old one, that a module's context is what it would be if the module were loaded alone. But a trace now has what the file did, in order: it took the context in force, read, assigned, copied or installed.
A reading that comes out otherwise is the only reason to refuse, so `setcontext(Context(...))` is no longer refused where the result is known. `contexts_test.py` had asserted that refusal, and now asserts plain Python's result.

| Option | Why not |
|---|---|
| Run the file again in a forked child, to ask it | A node has threads, and the file's effects outside the process would happen twice. |
| Refuse only a reader that could set something | It may do so through a helper or a conditional import. So only a reading that goes straight into a name which its file never uses is let pass. |
| One object as every module's first context | A module that keeps its own `getcontext()` would see it changed by an unrelated one. So a file's `CONTEXT = getcontext()` stands for the present module's own. |

Random programs of three shared files and three modules were compared with plain Python. They showed that a file's `CONTEXT = getcontext()` may be an object that its first importer had installed, and may equally be reached by that one's name. A later module that uses such a one is refused.

**Cost.** A shared file that uses `prec` to compute a constant is now refused where its importers' precisions differ; the constant was wrong for one of them. That holds for earlier code and an installed package too.
A change to `DefaultContext` no longer reaches the federates of a module that does not import it. `getcontext`, `localcontext`, `copy` and reading a trap run a Python function.

**Left.** A file that learns the precision by arithmetic or from another file's constant, or that assigns to `traps` as a whole what it already holds, is not noticed. A context that was changed before any module installed it is a global like any other.

**Tests.** Six in `contexts_test.py`, of which five failed before. The other guards against putting back too much.

## A copy that a function makes once

A model testing that fix found a regression (`fixa-cached-context-loses-rounding`). A cached function copied the context and set its rounding. The second module to call it got 12 for 12.5.

**Cause.** Each top level finds a watched context as it was at first, which for a copy was before it had been set up. The assignments were among the first module's own steps, which nobody repeats.

**Fix.** A copy's first settings are those that it has when it is first installed, or when that top level ends. Never putting a copy back would have let one module's `getcontext().prec = 4` reach the next.

**Left.** A function that runs once, and assigns to its context only after it has installed it, cannot be told from a module that changes its own. What such a function copies is its first caller's.

**Test.** `test_a_context_that_a_shared_function_makes_once_...`, which failed before.

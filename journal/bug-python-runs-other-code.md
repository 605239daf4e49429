# Python ran other code than the log names

Closes `connectors-python-late-import`, `operator-python-import-in-handler-runs-new-file`, `connectors-python-same-name-companions`, `connectors-python-stale-bytecode` and `connectors-python-kept-code-wrong-folder`.
Found by models testing the connectors and the operator's tools from outside. The [unlanded work](unlanded-speed-work.md) had met the first too.

**How it showed.** A handler with `import tariff` billed 2,000 for 100, because the next release's file had been copied to the host. Two modules with a `tariff.py` each both got the first one's. A stale `__pycache__` billed the old rate under the new code's name.

**Cause.** The files were read once to be hashed, and then Python's own importer read them again: later, through a shared `sys.path` and `sys.modules`, or from bytecode.

**Fix.** Only bytes that were hashed are run. A `Version` reads the module and its companions before it runs any, and compiles those bytes, under a private package. Present and kept versions use that one class, and `run_file` is gone. The loader compares what it hashes with what was run.

An extension cannot be loaded from memory. If one has changed by the time that it is first imported, the import raises.

## Whose data files an earlier version reads

| Option | Verdict |
|---|---|
| Store the module's place with its code | It would change every fingerprint, or need a file that is not hashed, and folders that exist have neither. |
| Run the kept file, and look at its types | It reads the data files as it runs. |
| Compare the names that its source binds with each present module's classes | Taken. If none match, the first module's folder is used, as before. |

## The folder on `sys.path`

Leaving it there would have kept `importlib.import_module("tariff")` working. But that reads the live file, and lets one module import another's companion unhashed, which is the bug again. So it is gone.

## Private names broke ordinary programs

The first fix put every companion under a private package, as kept code had always been. A model that tested it showed the price (`fix5-python-companion-lost-by-name`, `fix5-python-class-name-holds-path`, `fix5-python-builtins-are-a-copy`).
`find_spec("tariff")` said no, so a module billed its default in silence. `pickle` and `importlib.resources` failed. A class's name held its folder, so another host made other bytes. And `gettext.install()` wrote to builtins that the module had only a copy of.
The guess that "kept code works this way, so present code can" was wrong: kept code had the same faults, and runs too seldom for anyone to have met them.

Now a present module's companion has its plain name whenever that is free, and is still served from the bytes that were hashed. Modules of one folder share it. The private package is named by its content, and one `__import__` serves all versions.
Swapping `sys.modules` at each call would give kept code plain names too. But kept code is loaded, and fail-safes run, on other threads. So earlier code that puts a companion's `__name__` in a message still replays differently, as in b8dfaeb.

**Tests.** `python/tests/loading_test.py`. Each test for these finds was seen to fail first.

**Cost.** `import_module` finds a file beside the module only if an `import` statement names it too. A file beside the module now hides an installed package of its name, as in plain Python.

## Files that a module reaches by way of `sys.path`

**Found by** a model testing the operator's tools from outside (`ops-python-sys-path-code-rebills`). A module put its `lib` on `sys.path`. After a kill and a new `lib/tariff.py`, 99 of 270 booked units were billed again at the new price.

**Cause.** Companions were sought only in the module's own folder. Other names were left to Python, which read the live file.

**Fix.** While a present module loads, a name that an added entry leads to within its folder becomes a companion. Once the top level has run, so does each that its `import` statements name. They are hashed and kept under their real paths, so the stored layout is the same.
Earlier code adds the same entry, and finds the name among its kept files. If it has none from that place, an earlier release may have kept it, and it gets the present file as it did before.

| Option | Why not |
|---|---|
| Refuse such an import | The idiom is common, and its result can be kept. |
| Take every `tariff.py` under the folder, before running anything | The folder may hold the data folder, with kept code, or an environment. |
| Keep the file as if it lay beside the module | Its `__file__` would miss its data files. |

**Cost.** Such a module has a new fingerprint, so an upgrade is new code. A file there that only a handler makes known, by adding the entry or by `import_module`, now raises `ModuleNotFoundError`.

**Left.** A folder outside the module's, such as `../common`, counts as `PYTHONPATH` does: `code/` has no place for it. So does what pip installed within it. A file that is run by its path, as by `runpy`, is a data file.
Earlier code whose optional import found nothing in `lib`, and which has no other file from there, cannot be told from an earlier release's, and gets a file that was added since.

**Tests.** Five in `loading_test.py`, named `..._the_path...`. Four failed before. The fifth guards against a second copy of a file.

### What a model found in testing that fix

| Open find | Cause | Why it is open |
|---|---|---|
| `python-dunder-import-rebills`: 50 units that were booked at 1 cent were booked again at 1,000 | A bare `__import__("tariff")` passes no globals, so `run_import` knows no library, and kept code gets the present module. By reading, so do `pickle`, `pkgutil.resolve_name` and `pydoc.locate`. | Not tried, for lack of time. The caller's frame could name the library, as in `import_module`, but that leaves the other three. |
| `python-new-plugin-stops-shard`: `LACKS THE CODE`, though the code is there | Kept code lists the present `lib`, and `seek` refuses the file that was added since. Before, it silently gave a wrong total. | Not tried, for lack of time. Kept code would need a listing of its own files. |

**Fixed** (`fixh-split-namespace-refused`). A namespace package with parts in two such folders could not be imported, since `seek` stopped at the first. It now gathers each part until it meets a module or a regular package, which wins, as in Python. `test_a_namespace_package_may_have_parts_...` failed before.

**Left**, by reading. A part that is installed or in a folder that joins `sys.path` after the package was first sought stays hidden. So do the other parts if one lies beside the module, or if they are joined by `pkgutil.extend_path`. Each gives an `ImportError`.

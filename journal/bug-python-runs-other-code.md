# Python ran other code than the log names

The importer that this entry describes is gone: [Python states are now logged](logged-python-state.md).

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

**Tests.** Five in `loading_test.py`, named `..._the_path...`. Four failed before. The fifth guards against a second copy of a file.

A model that tested this fix found `fixh-split-namespace-refused`: `seek` stopped at the first part of a namespace package. It now gathers each.

## The running version answers every search

**Found by** that model too, and by reading.

| Find | How it showed | Cause |
|---|---|---|
| `python-dunder-import-rebills` | 50 units that were booked at 1 cent were booked again at 1,000. | A bare `__import__`, `pickle`, `pkgutil.resolve_name` and `pydoc.locate` pass no globals of the module's, so earlier code got the present file. |
| `python-new-plugin-stops-shard` | `LACKS THE CODE`, though the code was there. | Earlier code listed the present `lib`. |
| Code in `../common` | It was read live, by any version. | `code/` had no place for it. |
| A namespace's parts that were installed, beside the module, added later or joined by `extend_path` | `ImportError` | A name was sought once, in one kind of place. |
| Two modules that each append their `lib` | The second got the first one's `tariff.py`. | They share `sys.path`. |

**Fix.** One rule replaces the cases: a search for code belongs to the nearest version on the stack, and that version's files answer it (`_lookups.py`). An installed file's top level ends the walk, since it runs once for all versions.
Each entry that a module adds to `sys.path` is its own, wherever it leads, unless that is installed code. A package stays open to further parts until one is whole.
`pickle` needs a `find_class` of ours, since it ignores what the import returns. While a top level runs, `os.listdir`, `scandir` and `stat` follow the rule too: code that a present module lists is kept, and earlier code is shown what it kept.

A folder outside is kept as `with/^/common`. Its path from the module would differ between hosts if the entry is absolute, and so would the fingerprint.
Taking such folders would have broken a pybind11 extension in `../build`, which cannot be loaded twice. A copy that refuses is now served by the first with the same bytes. Sharing it always would give earlier code the present files that the extension imports.
With `..` on the path a module can import its own folder as a package, so data folders and environments are left out of packages.

| Option | Why not |
|---|---|
| Run earlier code in a folder of links to the present data and its own code | It would cover listings and files run by path with no hooks. But it needs room on a disk and a copy of each folder above, and files that the code creates would go astray. |
| A module in `sys.modules` that forwards to the running version | Every attribute of a companion would cost a Python call, for good. |
| Keep every added folder whole | `..` is often a whole checkout, with files that differ between hosts. |

**Cost.** A module that imports from outside its folder has a new fingerprint, and those files must be the same on each host. A file there that only a handler makes known is no longer found. Modules of different folders get a copy each.
In a node `pickle.load` makes one Python call for each class. Earlier code can no longer borrow, by `import_module`, a file that only the present code has beside it.

**Tests.** Ten in `loading_test.py`. Six failed before the fix, and the extension's before its part. Three guard against what the fix could have broken.

### Regressions from outside folders

A model that tested this fix found three standstills.

| Find | Cause | Outcome |
|---|---|---|
| `fixb-outside-numpy-loaded-twice` | NumPy in `../vendor` with no `RECORD` was taken for the module's code. A second copy raises `SystemError` or crashes, where `ImportError` was expected. | Undone |
| `fixb-rebuilt-extension-stops-shard` | Two builds of a pybind11 extension register the same class. | Undone |
| `fixb-stray-file-prevents-failover` | A package, or the code in a listed folder, is kept whole. A file there that differs between hosts gives each another fingerprint. | Open, as `python-stray-file-prevents-failover` |

**Undone.** An extension outside the module's folder, and the top-level package that holds it, were made to count as installed again. That went too far.

### Regressions from sharing outside extensions

A model testing the clients from outside found these.

| Find | How it showed | Cause |
|---|---|---|
| `python-extension-package-sees-other-enum` | 50 units at 1 cent came to 50,000, after a new comment. | The shared package had the present `kinds.py`, and earlier code its own. |
| `python-own-package-with-extension-rebills` | The same, after an edit. | The module's own folder, reached through `..`, passed for such a package. |
| `python-namesake-extension-package-shared` | The same, with no fault. | The second module got the first one's package. |
| `python-extension-package-late-import` | A quarantine. | The package's `import` statements were no longer read. |
| `python-replay-reads-extensions-neighbour` | `replay` said that a sound history differs. | The `PYTHONPATH` that it needed came before the place of the kept file. |

**Fix.** Outside extensions and their packages are code again, and each version has its own copy. The exception is narrowed to its cause: C code that imports from its own package by the full name gets the first copy, so a second cannot be kept apart.
That is told from the extension's strings. The module's own folder is never such a package, and two different ones of one name are refused. A kept file now comes before an installed one.

| Option | Why not |
|---|---|
| A copy each, with no exception | NumPy crashes, as above. |
| Share only the extension's file | A Cython file that imports a class from its package would have the first copy's, and the Python files the second's. |
| Share the package and all that it imports, while they are unchanged | An earlier top level that sets a rate in one of those files would set it for the present code. |

**What trials broke.** Debian's NumPy, lxml, PyYAML, regex, MarkupSafe, msgpack and psutil were each put in `../lib` and loaded by two versions. The first rule looked only for dotted names, so it missed PyYAML's `import yaml`, and the second copy could not parse. The first five are now shared, and the other two copied.
Two modules that load one file would also have shared its static variables, so the second maps a copy in memory.
A test found by chance that a kept pybind11 extension was refused beside an installed copy of itself. That copy now serves, if its bytes are the same.

**Cost.** Such a module has a new fingerprint, and its extension must be the same bytes on each host. A rebuilt pybind11 extension stops its shard after a crash, where it was billed again in silence. A string that only looks like such an import makes its package count as installed.

**Tests.** Seven in `loading_test.py`, from `test_so_does_earlier_code_with_a_like_extension_...` on. Each failed without its part of the fix. The last replaces the test that all outside extensions count as installed.

### Regressions from keeping them again

A model testing the fixes from outside found these.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `python-extension-imports-extension-rebills` | 50 units came to 50,000, after a new comment. | An extension's strings were compared only with its package's `.py` files. So the package was copied, and the earlier copy imported from the present one. | Other extensions count too. Its own name, which Cython always writes, does not. |
| `python-unused-fallback-package-refused` | A lone module was refused for a namesake. | The check took a copy that lay behind the installed one on `sys.path`. | It stops where Python would. |

**Cost.** Such a package of extensions counts as installed, so `python-outside-extension-rebills` applies to it.

**Tests.** `test_versions_share_an_outside_package_in_which_one_extension_imports_another` and `test_such_a_package_is_not_refused_behind_an_installed_one`, which failed before. The test of what counts as installed had lost its `insert(0)` case, and has it again.

## What earlier code did not find

Models testing the fixes above left these.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `python-first-plugin-rebills` | 50 units that were booked at 1 cent were booked again at 1,000. | Earlier code with no file from a folder could not be told from an earlier release's, which needs the present ones. With the same source it was even given the present module. | Code that has findings is refused a file that it lacks. |
| `python-own-folder-listing-rebills` | Earlier steps were made again without a plugin. | Keeping all that is listed beside the module would take in scripts, so that listing was live. | The findings name the code that each listing had. Earlier code is shown that, and what it kept. |
| `python-replay-reads-absolute-entry` | `replay` said that a sound history differs. | In `replay` the home is the kept folder, so an absolute entry got another place. | The findings have each entry's place. |
| `python-sys-modules-rebills` | As the first. | `sys.modules` is one dict for all versions. | Earlier code that imports `sys` gets a stand-in, whose `modules` leads its plain names to its own copies. |
| `python-file-run-by-path-rebills` | As the first. | `runpy` and `SourceFileLoader` read the live file. | What a top level runs with them, in its folder or one that it put on `sys.path`, was kept like an import. That was [undone](#keeping-files-that-are-run-by-path-failed). |

The findings are `found.json` in `code/NAME`. The earlier guess was that any mark there must change every fingerprint. But it need not be hashed, and must not be: it holds paths, and names scripts, that differ between hosts.
A mark that is hashed only if the module adds an entry would depend on `PYTHONPATH` and on the order of the modules.

Hiding all code that was not kept from a listing needs no findings. But a module that gives each listed file to `exec` would then lose them all, with no file changed.
A name that is also installed is not refused. Otherwise a new version that brings its own copy of a package would stop the earlier one.

**What a trial broke.** A module with many installed packages and data files ran on three nodes, through failovers, new code and an upgrade. It pickled a class from a file that it had run by its path and put in `sys.modules`.
Both versions wanted that name, and `pickle` refused whichever had lost it. Earlier code's copy was then given a private name, as an import has. `load_module` would even have run the earlier file in the present module, so it made a new one. Both went with the undoing.

**Cost.** A start writes one small file if the findings have changed. A top level's listing near the module is made twice.

**Tests.** Five remain in `loading_test.py`. The four for the finds failed before. One guards against what the fix could have broken.

### Keeping files that are run by path failed

`io.open_code` and `SourceFileLoader` were patched to keep what a top level ran, and to serve it to earlier code. That passed the known issue's script. A model testing the fixes from outside then broke it, in the first three cases by adding only a comment to the module.

| Find | How it showed | Cause |
|---|---|---|
| `python-plugin-name-rebills` | 50 units at 1 cent came to 50,000. | The private name that `pickle` needed replaced the `__name__` by which the module knew its plugin. |
| `python-finder-plugin-stops-shard` | Earlier code could not load, so the shard had no leader. | The plugins' folder was now kept, and a kept folder got a finder with no loaders. |
| `python-path-folder-hides-library` | The same. | Kept `calendar/rates.py` claimed the name `calendar`. |
| A `settings.py` for each host | The hosts no longer had the same code. | It was hashed, although the manual had called it data. |
| A lead, not run: a plugin is removed with its data file | The shard would stand. | The kept plugin would run without that file. |

Each of the first three has a narrow repair, but the last two follow from keeping such a file at all. The fix harmed programs that changed no result, whereas the old bug needs a crash and a changed file. So it was undone, and such a file is data again.

Two small changes came with that. A kept folder that still exists gets Python's own finder, which also mends the second find for a folder on `sys.path`.
And a subfolder of which nothing was kept is listed as it is now, once one of its files has gone. Otherwise the findings would hide a renamed plugin, with no kept copy to take its place.

**Cost.** `python-file-run-by-path-rebills` is open again for `runpy` and `SourceFileLoader`. Two versions that put such a file in `sys.modules` share that name.

**Tests.** Five in `loading_test.py`, from `test_a_file_that_earlier_code_runs_by_its_path_...` on. Four failed with the undone fix, and the one for a renamed plugin failed with the undoing alone. The two tests of the undone fix are gone.

### Open

| Known issue | Why |
|---|---|
| `python-sys-modules-rebills` | An installed library runs once for all versions, and has the real `sys`. What it caches is shared too. Only a process for each version would part them. |
| `python-handler-listing-rebills` | What a handler lists is not known when the code is kept. Showing earlier code only what it kept would hide files that the same handler saw. |
| `python-file-run-by-path-rebills` | Keeping such files [failed](#keeping-files-that-are-run-by-path-failed). `python-plugin-folder-rebills` (a new `plugins/night/plugin.py`) and `python-package-by-path-rebills` (an edit in a package that is run by its path) are this same issue, and that fix had missed both. To `open`, code is data, and so is a zip. Keeping each `.py` that is read would take in every file of a traceback. What only a handler runs is not known when the code is kept. A file elsewhere, such as one in `/etc`, is meant to differ between hosts. |
| `python-outside-extension-rebills`, `python-extension-package-sees-other-enum`, `python-extension-package-late-import` | They remain for a package that its extension imports by name. A second copy was tried, and breaks NumPy and PyYAML. Counting what it imports as installed too would bill again whenever such a file is edited. Earlier code would need a process of its own. |
| `python-rebuilt-own-extension-stops-shard` | Found by a model testing the clients from outside. Two builds register one class. `replay` cannot load both either, nor an installed copy after a kept one. Hiding pybind11's registry from the earlier build was not tried: it would part that build from the types of other extensions, and could turn a standstill into a wrong result. `status` advised only to copy a folder that was there, and now also points to the log. |
| `python-flat-extensions-rebill` | What remains of `python-extension-imports-extension-rebills`, and a regression against b8dfaeb for outside extensions. An import from C bypasses `__import__`, and gets the present file, also a plain one or one of another package. Not tried: telling it from strings would mean reading every library in the folder, and a bare name is a weak sign. |
| `python-extensions-library-rebills` | Found by a model testing the fixes from outside, as were the next two. The library is kept, but `dlopen` reuses the present one of that soname. One called `librate.so.1` is not even kept, so `replay` cannot open it. Not tried, for lack of time. |
| `python-bound-namesake-gets-other-package` | `Library.seek` skips the check for a name that a library owns, and `refuse_namesake` needs both packages to be bound. Not tried, for lack of time. |
| `python-vendored-extension-package-stops-shard` | A regression against b8dfaeb. `is_single` holds only outside the module's folder, so the package is loaded twice. Not tried: sharing it would make part of the module's own folder count as installed, and bill again in silence after an edit. |
| `python-stray-file-prevents-failover` | Not tried. Leaving outside folders unkept brings back silent rebilling, whereas here `status` is unhealthy from the start. Keeping only the files that are named would break a handler's `import_module` within a package. Keeping the others unhashed would let two codes share a name. |

## Finds against the last repairs

A model testing d7d9facb and edcefd03 from outside found three.

- **`python-two-builds-of-extension-rebill`, fixed.** A Cython extension holds its own full name. With a second build for another Python beside it, that passed for an import of another module, so the package counted as installed and was not kept. Builds of one module are now left out of the comparison. The test is `test_an_extension_that_is_built_for_two_pythons_does_not_bind_its_package`.
- **`python-renamed-rule-vanishes`, open, and a regression of the kept listings.** Earlier code is shown only the names that it found, and a file that is run by path is not kept, so after a rename it runs neither. Listing the present folder whenever a name has gone would bring back the rebilling by an added plugin, whenever an unrelated script is deleted too; it was not built. The listings stay, since they closed two rebillings of imported plugins, which is the usual way to load them.
- **`python-pickled-plugin-quarantines`, open.** Both versions put their copy of a file that is run by path into `sys.modules` under one name. The undone attempt had cured it.

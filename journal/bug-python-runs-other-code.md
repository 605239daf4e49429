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

**Tests.** `python/tests/loading_test.py`. Each of the four for these finds was seen to fail first.

**Cost.** `import_module` no longer finds a file beside the module; `PYTHONPATH` does. Two modules in one folder each get their own copy of a companion's globals. A file beside the module now hides an installed package of its name, as in plain Python.

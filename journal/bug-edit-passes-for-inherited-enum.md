# An edited enumerator passed for an inherited one

Closes `inherited-lib-excuses-renaming`, and narrows `new-disk-skips-enum-check`. Both were found by a model testing the operator's tools.
A plan of format 1 or 2 has no facts, so a node [lets through what it has inherited](bug-sink-misreads-grown-enum.md#an-upgraded-folder-refused-the-next-edit). Twice it took an edit for that.

## A kept module read the edited file

**How it showed.** After an upgrade from b8dfaeb, STOP became GO in a folder on `sys.path`. The guard kept its code and sent STOP, and the drive obeyed GO.
Holding a sink to its noted facts had ended that by the time it was looked into. A variant still showed: in one edit the sender gains STOP, and the sink GO with the same number.

**Cause.** b8dfaeb kept the module without that folder. Its copy imports the present file, and so seemed to have had every new enumerator.

**Fix.** Once a node has noted a type's facts, they alone say what it has had. Kept versions count only at the first start. A Python type with no facts is noted too, since its enum may come later.

| Option | Verdict |
|---|---|
| Ignore a version that loads a file from outside its copy | Installed packages are outside too, and a sound first start would lose its excuse. |
| Compare every gain with the versions that this release has kept | Nothing marks them, and the note says the same. |

**Test.** `Ends.AKeptVersionThatReadsAnEditedFileExcusesNothing` failed without the fix.

**Cost.** An edit that brings back a value from before the upgrade is compared like any gain, so it may take a `change`.

## A new disk compared nothing

**How it showed.** A replaced disk started with a drive that called 2 GO, beside a guard that called it STOP.

**Cause.** With no kept version, all passed for inherited, so that ends which b8dfaeb had connected could start.

**Fix.** A node that has had no version of a type asks the others for their noted facts. What they have is inherited, and the rest is compared.

| Option | Verdict |
|---|---|
| Always compare the present ends | That was the first code, and a sound replaced disk never started. |
| Compare the module's fingerprint with the others' | It would refuse an edit that leaves the enums alone. |
| Refuse if nobody answers | The first node to start after 825fc35 keeps no version and has nobody to ask. |

**Tests.** `NewDisk` in tests/code/ends_test.cpp. The one that expects a refusal failed without the fix.

**Cost.** A silent node puts that first start off by 5 s.

**Left.** `new-disk-skips-enum-check`, if no node that has loaded the type answers.

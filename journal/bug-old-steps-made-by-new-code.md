# Old steps were made again by new code, and 1,000 was billed as 2,000

**Found by** a model testing the operator's tools from outside (`operator-change-reruns-with-new-code`, `operator-k13-old-module-uses-new-library`, `operator-upgrade-after-clean-stop-rebills`).

A ledger that only adds up had steps after its last snapshot, since it was in quarantine or had a long backlog. Three things then made those steps with a new tariff, in silence.

| Where | Cause | Fix |
|---|---|---|
| `change`, with one folder that lacked the code | It fell back on the new module, and took equal outputs for equal states. Each folder was read with its own `code/` alone, and the first of equal logs was chosen. | No fallback. Code is looked for by fingerprint in every folder and in the new module, and of equal logs the one with fewer unreadable federates wins, which serves `export` too. |
| `change --old-module` | The loader gave the old module the new one's library, by its soname. | The folders are read in a child process that has loaded only the old modules. |
| The first start after 0.1.0 | Its log names no code, and unknown code was taken for the node's own. | It is code that the node lacks, like any other, so it takes `--stand-in-for 0000000000000000`. That is asked only if there are steps to make again, or a lease was open. |

## Options

For `--old-module`, loading it as kept code is loaded, with its libraries renamed, needs the list of those libraries first, and only the loader knows that: by loading them. So a second process is needed either way.
Doing all the reading there also keeps two versions' Python files and static constructors apart.

For 0.1.0, no check can replace consent. A module must be rebuilt for the upgrade, so its fingerprint says nothing, and there is no later state to compare with.

My first simulated test went on without consent even after the fix. It killed the nodes just after a round of snapshots, so there was no step to make again. The simulator had also kept the unnamed module under the name zero, which no real folder does.

**Cost.** After a crash of 0.1.0, or a stop with a quarantine or a long backlog, the first start needs that option. A federate whose old code cannot save its state now needs `--old-module` with the mended code for a change.

**Tests.** `tests/change/old_code_test.cpp` and `Code.StepsThatNameNoCodeAreMadeAgainOnlyWithConsent`, which failed before. The tests that go on from a killed log of format 1 now give the option.

# A trial passed code that had not run or was too slow, and blamed sound code

**Found by** a model testing `apply` from outside, and by one failure of `python.deploy_test` on a loaded host.

A trial was a span of the operator's wall clock in which no new trouble showed. It did not ask whether the code had run, whether a trouble had had time to show, or when one had begun.

| Find or case | How it showed | Fix | Test |
|---|---|---|---|
| `python.deploy_test` | Code that throws at every tick passed. That run was not traced. A tag 0 that is still ahead would do it, and so does a slow timer, which was reproduced. | `FirstSteps` follows three members of each type until each has made a step with the code. The trial counts from then. | `deployments.a_trial_waits_until_the_code_has_run` |
| `trial-passes-code-that-misses-every-deadline`, and `uninformed` | A missed budget is a trouble after 5 s, and the trial had ended after 4. | The trial goes on while over a quarter of the work since its start is late or uninformed, for up to 9 s. | `VerdictTest.ATrialGoesOnWhile...` |
| `trial-blames-earlier-lateness`, and a vehicle that falls silent in a long trial | A wait became a trouble during the trial, and sound code went back. | A wait for an input is excused if it is older than the code, or is for a port. So are its effects on readers. | `VerdictTest.ATrialExcusesAWait...` |

A default of 6 s was rejected: every deployment would take 12 s, and a loaded host would get three times as long to roll sound code back. The longer wait convicts nothing by itself. Only the usual trouble does, and only a budget that was kept before the code came can prolong a trial.

**Cost.** A stage takes one step longer, which is up to 10 s for a slow timer, and up to a minute for a federate that is far behind. `apply` asks the leaders about each of those members five times a second until then.

**Left.** A federate that gets no input during the trial, or whose next tick is over 10 s away, is not tried. `apply` names the latter. Code that misses under a quarter of a budget's deadlines needs `--trial 6s`.

# A change just before a common tag mixed two releases

**Found by** reading the code, and then on real processes, as `change-before-common-tag-mixes-releases` and `new-driver-before-common-tag`.

**How it showed.** An `apply` sets a common tag about a second ahead. A stop came in that second, and a change moved a factor from one stage to the next. Until the common tag, moves were billed 36 for 12, and a new driver's readings 1 for 10.

**Cause.** A change begins its new bindings at one tag, which is the latest of the stop, the last common tag and the last reading of an altered driver. But a driver, a new federate and a stage that cannot keep its earlier code begin at once. The check that refuses such a mix looked only for work from before the *stop*, and so missed the tags between the stop and that first tag.

That also showed a third case, which needs no `apply`. An altered driver's last readings put the first tag after the stop for *every* stage, so a client elsewhere could send a move between the two.

| Option | Verdict |
|---|---|
| Let no stop come before the last common tag | Not enough by itself. A federate's request, `--stop-at` and a backup each fix their own tag, and an `apply` may decide just after a stop has. It is kept for `apply --stop`, so that no user meets the refusal there. |
| Move the pending release forward to the stop | It needs no refusal, but breaks the tag that `apply` has printed. It also cannot move a span that an earlier change has put after a driver's readings. |
| Count every port that can send before the first tag as late | Taken for the third case. For a common tag it misses timers and stamped ports, which go on whenever the nodes start. |
| Refuse whatever begins at once while a common tag is ahead | Taken. It also refuses some changes whose parts are not linked, but only in that second, and a start and a stop cure it. |

A change refuses killed folders anyway, and a restore takes the same check. A backup does not say what its drivers ran, so there a driver counts as altered only if it differs from the confirmed module. Otherwise such a backup could not be restored at all.

**Tests.** `CarriedSchedules.RefuseWhatCannotWaitForACommonTagThatIsAfterTheStop` and `CountAClientAsLateUntil...` set the tags themselves. `deployments.the_stop_of_an_apply_comes_no_earlier...` runs on real nodes. With one `apply` it passed without the fix, so it now chains eight, which puts the tag about 4 s ahead. With the fix, the first find's script had its change refused, and the second's billed 1,564 readings at 10.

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

## A driver that tags ahead

A model testing that fix from outside found what it had missed. One module had a stamped driver, a driver that booked 8 s ahead, and their ledger. The bookings put the first tag 8 s ahead, the other new driver began at once, and the old ledger billed 218 of its readings at 1 for 10.

I had assumed that the clock has passed every reading by the time that a change is made. That holds only up to the time when the driver's shard sealed its last entry, which each export now gives. Past that time, a first tag is treated as a common tag is.

The general rule is that no new driver may send a tag which a stage after it still gives to the earlier release. A driver with `tags = "client"` can do so without any race, since it may go on from its last tag, however old. In billing that is refused too.
Raising its floor to the first tag was rejected: a driver that sends buffered readings again would have them refused, and lose them.

The check now asks whether any stage really waits for the first tag, so a change in which everything begins at once passes. `CarriedSchedules.LetNoNewDriverSend...` has the cases. `apply --stop` finds these only after its stop, and then starts the earlier plan again.

**Cost.** The find's control is now refused too. There a driver that tags by its own clock is a few milliseconds behind a stamped one when the nodes exit, and its ledger is altered with it. Such a module must be split, or the ledger named in `--apply-to-backlog`. A first tag for each connected part of the federation would pass that case, though not two such drivers of one ledger. It was not built.

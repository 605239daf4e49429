# A spool confirmed signs that it never sent

**Found by** a model testing the spool from outside.

| Find | Cause | Fix |
|---|---|---|
| `spool-sign-off-loses-its-turn` | The file kept only the last wish. | Sign-offs are [in the sequence](spool-ranges.md), with the messages. |
| `spool-cannot-park-after-rollback` | Only a fallen count of messages showed a rollback. | The session's count tells whether its sign-off was saved. A parked spool asks at each call, and once a minute. |
| `spool-flush-without-sign-on`, `spool-fleet-calls-idle-vehicle-silent` | On a stamped port an idle spool sent nothing, so it met no refusal, and a new leader never heard it. | It sends an empty promise at each call, and every 2 s. Those are its cost. |

**Tests.** `Spool.AfterEachFlushTheFederationHasJustWhatWasAsked` and `Spool.ConfirmsNoSignOnToAStampedPortThatItHasBeenForcedOff`.

**Elsewhere.** The random test covers `left` after `parked`, and the predicted empty shift after a crash during a sign-off. `Spools.EachShiftIsToldOnceWhicheverFoldersArePutBack` has two offline runs of the command. `Spool.ParksAPortThatAChangeHasAddedAnew` has a port that starts signed on again. All are fixed.
An idle publisher that is no spool is still shown as silent on a stamped seat after a failover.

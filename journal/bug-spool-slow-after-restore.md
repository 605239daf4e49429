# After a restore, a running spool took 30 s to connect

**Found by** a model testing backups from outside, which saw it twice.

**Cause.** The spool looked whether the nodes turned its client away only between steps. One that was waiting for a receipt when the original ended waited out the client's whole timeout.

**Fix.** The waits of a spool's thread end once its client is turned away. It costs nothing.

**Test.** `Backups.ASpoolDoesNotWaitOutItsTimeoutForTheOriginal`, whose client would wait for a day.

**Elsewhere.** Other clients cannot go on after a restore, so they only hear of it later.

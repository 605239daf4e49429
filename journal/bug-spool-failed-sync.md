# A spool's `publish` threw, and had taken the message

**Found by** a model testing the spool from outside (`spool-failed-sync-throws-but-takes`). The program's retry billed the move twice.

**Cause.** If a commit's last sync fails, SQLite reports an error and has nothing left to roll back. The spool took every error for a rollback.

**Fix.** The spool goes by the head in its memory, so it never sends such a message. It writes that head back before it throws. If that fails too, the error says so, and it tries again with each later step and when it closes. Nothing can be known of a disk that never works again in that run, and `taken()` then tells the next. It costs nothing on a sound disk.

**Tests.** `SpoolFile.APublishThatThrowsTakesNothing`.

**Elsewhere.** Signs, sessions and the command take the same path. `Spool.AfterEachFlushTheFederationHasJustWhatWasAsked` fails their syncs at random.

# One federate that could not start made `restore` refuse the backup

Closes `backup-with-failed-initial-is-refused`. Found by a model testing the clients from outside.

**How it showed.** An account whose `initial` raised was in quarantine. `restore` refused the backup's own files, and no option allowed them.

**Cause.** Any failed start was an obstacle, since a seed needed a state for each federate.

**Fix.** A federate that is in quarantine, has never had a state, and keeps its type and params is carried over with its messages and no state. Its snapshot has the highest `state_version`, and a replay starts it afresh. A `change` does the same.

**Tests.** Two in python/tests/restore_test.py, which failed without the fix. One mends the params afterwards and sees the queued fee booked. The other has a spare with placeholder params, which is quarantined from the start and so needs a `release` too.

**Elsewhere.** The tester also saw that a federate which is carried through a change in quarantine has no code named, so that a later restore asks for `--apply-to-backlog`. This fix does not touch that.

**Cost.** A new value of a field in format 5.

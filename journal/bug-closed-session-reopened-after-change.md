# An ousted publisher reopened a closed session after a change

**Found by** a model testing the clients from outside (`clients7-ousted-publisher-reopens-closed-session`).

**How it showed.** A job's second try opened its session and was paused. After an `apply --stop`, a third try sent the rest and closed the session. The second woke, and the rest was billed twice.

**Cause.** A change dropped a session that had saved nothing, so "never carried" and "closed" looked alike. A publisher therefore resumed only if it had saved something itself, and otherwise made the session anew.

**Fix.** A change carries every named session to its new home, with its holder and epoch, even if it is empty. A publisher that has ever opened its session resumes it, and is refused if it is gone.

**Tests.** In `python/tests/crossing_test.py`, `test_it_stays_closed_for_a_publisher_that_had_saved_nothing_itself` has a replay that has only passed over saved lines. `test_an_empty_session_is_carried_unless_it_was_closed` has the closing before the change. Both failed without the fix.

**Elsewhere.** A publisher whose first messages are unsaved takes the same path. The epoch of an empty session is no longer lost, so an older publisher cannot save beside a newer one. One that never heard of its opening has learnt no count, and begins afresh as it would with no change.

**Cost.** An empty named session now lasts until it is closed or its room is needed. No format changes.

# `close_session()` failed for good at a change

**Found by** a model testing the clients from outside (`clients7-close-session-fails-at-apply-stop`).

**How it showed.** A publisher closed its session while the nodes were away for an `apply --stop`. It was told to start again, and the session stayed.

**Cause.** A closing publisher counted as failed, and a failed one does not cross a change.

**Fix.** It crosses, opens the session on its new shards, and closes it there. If the old home no longer had the session, the change has carried none of it, and the closing is done. That covers a closing that was committed and whose answer was lost, which was not tried on real nodes.

**Test.** `test_a_closing_goes_on_after_the_change` in `python/tests/crossing_test.py` failed without the fix.

**Cost.** None.

# A Python publisher could not tell that it may go on with a replay

**Found by** a model testing from outside (`python-lacks-replay-incomplete`). A flush in the middle of a replay raised a plain `ClientError`, which says that trying again will not help.

**Cause.** C++ gained `ReplayIncomplete`, and Python's translator of errors saw only its base. No other subclass is missing.

**Fix.** `tagwarden.ReplayIncomplete`, a `ClientError`. It costs nothing.

**Test.** `test_a_flush_in_the_middle_of_a_replay_...` in `client_test.py`, which failed before.

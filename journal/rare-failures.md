# Tests that fail once in twenty runs

## The problem
CI twice failed on a commit that had passed it five times on the same kind of machine. Five passes say little: a failure that comes in one run of ten
gets through them more often than not.

## What was done
The three builds were copied to eight machines of eight cores, which ran the suites over and over, some with half as many tests again at once as CI runs.
Each failure was traced, and none was put down to bad luck.

| Failure | Cause | Cure |
|---|---|---|
| A race in libcrypto | [Certificates were shared before they were decoded](security.md#new-files-were-shared-half-decoded). | They are decoded first. |
| A resumed `up` could not serve its page | It asked for its last run's port, which another `up` had just reserved. A reservation must let its node bind the port, so it let the other's in too. | A reservation also takes an abstract socket name, which only one can have. |
| A node of the outside check never started | The check drew ports below 30,000, to keep clear of outgoing connections. Those machines give them out from 16,384. | It reads the range. |

The second was a bug that users could meet. A network namespace for each test would have hidden it, and needs rights that a user's machine may not give.

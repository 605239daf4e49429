# Removing a vacant seat ended every publisher that had sat in it

**Found by** a model testing the clients from outside (`clients-former-seat-ends-publisher`). `apply --stop` shrank a pool, and a gateway failed for good with "there is no pose[1]", for the vehicles that kept their seats too.

**Cause.** A publisher keeps a route for each port of each tenure, and looked all of them up in the new generation.

**Fix.** If that lookup fails, it asks for each seat's port by itself. A change removes only vacant seats, so one that is gone belongs to a tenure that is over. Its route is marked, and a call on it throws. Judging by the publisher's own sign-offs would have missed seats that expired or were forced off. If such a port has unsaved messages, the publisher still fails, as it would at their refusal.

**Test.** `test_a_publisher_outlasts_the_removal_of_a_seat_that_it_has_left` in python/tests/crossing_test.py, which fails without the fix.

**Cost.** One question for each seat's port that it has had, at a change that removes one.

# A signed-off device's readings held up the sound devices

**Found by** a model testing the clients from outside (`clients7-rejected-readings-starve-other-devices`).

**How it showed.** A forced-off meter sent 500 readings a second through the bridge. A sound meter's readings were saved 10 s late after 23 s, and the lag grew.

**Cause.** A node refused one item at a time. For each, the publisher hung up, opened its session again and resent the rest.

**Fix.** A node that refuses an item judges the rest of its frame too, and lists up to 512 faulty items in one reply. It judges nothing on a port after that port's first sound item, which may be a sign-on. Any publisher with `on_refused` skips them together, so a longer backlog makes each refusal cheaper.

Two other ways were weighed. A bridge that remembered the sign-off would reject readings after somebody else's sign-on. A node that left such items out by itself would lose them without a trace if its reply were lost.

**Test.** `python/tests/refusals_test.py` counts log entries. Without the fix, 10,000 refusals took 20,991.

**Cost.** The protocol has one more reply, `Refusals`. A steady flow of rejected readings still makes the bridge reconnect all the time.

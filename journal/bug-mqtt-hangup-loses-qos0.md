# The bridge lost messages at QoS 0 when it connected again

**Found by** a model testing [an earlier fix](bug-mqtt-held-messages-lost.md) from outside (`pause-hangup-loses-qos0`).

**Cause.** After a pause, one message with an expiry makes the bridge connect again, so that the broker judges its age. It hung up first, and a broker keeps nothing at QoS 0 for a session with no connection.
It did the same, with half a second between, when it held too much. And to close its inbox dropped whatever the last read had brought, also when a tagged port looks ahead.

**Fix.** In all three cases the new connection takes the old one's place, and the old one is read until the broker ends it. Closing collects the last read.

To connect again only if an expiry is in doubt would have passed the finder's script, and left the loss for short expiries.

| Mosquitto, 8,000 readings at up to 3,000 a second, one pause | Lost in each run |
|---|---|
| Before, four runs | 10 to 17 |
| After, eight runs | 0 |

**Cost.** Up to 500 ms on a broker that leaves a replaced connection open. What a broker has not yet written to the old one at that moment is its own to drop.

**Test.** `test_it_reads_on_until_the_connection_that_it_makes_after_a_pause_is_answered` in `tests/mqtt/odd_brokers_test.py` failed before.

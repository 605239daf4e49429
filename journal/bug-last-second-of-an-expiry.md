# A reading that reached the bridge in its last second never expired

**Found by** a model testing the bridge from outside: `public5-last-second-of-expiry-never-expires`.

**How it showed.** After an outage, ten readings that were 22 s old were stamped as new, while the younger ones behind them were dropped.

**Cause.** Mosquitto 2.0 sends no expiry when no whole second is left. On the wire such a message is the same as one that never expires.

| Option | Verdict |
|---|---|
| Drop it after a second if its topic has had an expiry | It would lose a message that really has none. |
| A greatest age for each route | The default would stay wrong. |
| Connect again, and let the broker judge | Taken. The bridge already does so after a pause. |

**Fix.** Before a round with such a message, on a topic that has had an expiry, the bridge waits for the shard's leader. If the message is then over a second old, it connects again and forgets its own copies of that topic's stored messages.

**Test.** `test_a_message_that_may_be_in_its_last_second_is_left_to_the_broker_if_it_must_wait` in `tests/mqtt/odd_brokers_test.py`, which failed before.

**Cost.** A topic that mixes messages with and without an expiry costs a question for each round, and a new connection after a stall.

**What is left.** Such a message is still stamped late if the shard fails or is full just after it has answered, if it is at QoS 0, or if this bridge has seen no expiry on its topic yet. The node cannot be told to drop it, since it may have no expiry.

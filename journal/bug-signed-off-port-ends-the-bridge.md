# One message for a signed-off port ended the bridge, and each later one

**Found by** a model testing the clients from outside: `clients6-forced-off-meter-kills-bridge`.

**How it showed.** A meter that had been forced off woke, and a crane got no more commands.

**Cause.** The bridge took every refusal for a wrong set-up, but others can sign a port off or end it at any time.

**Fix.** Such a message counts as rejected, and is kept in `dropped.jsonl`. Any other refusal, such as for a missing permit, still ends the bridge and leaves the message with the broker.

**Test.** `test_a_message_for_a_port_that_is_signed_off_is_kept_and_the_bridge_goes_on` in `tests/mqtt/odd_brokers_test.py`, which failed before.

**Cost.** The bridge copies each message until it is saved, and each refusal costs a new connection to the shard.

**What is left.** The bridge still ends for a route to a seat's port, and once if another client has moved a tagged port's progress. It tells refusals apart by their words.

# Numeric keys moved a client to its neighbour

**Found by** a model testing the clients from outside.

**How it showed.** A bank got the keys 1 and 2, so `meter[0]` became `meter[1]`. The running client of the old `meter[1]` went on at the new one, and its readings were billed to the neighbour. In a second find, a durable subscriber that was paused across such a change and another skipped a message, since it kept the old port's mark of repeats.

**Cause.** Publishers, subscriptions, spools, certificates and MQTT topics all know a member by its name. A bank's first keys are the one change that can give a name to another existing member.

**Fix.** That change is refused before the stop. The nodes cannot know which member a name in a spool or a topic means, so the operator must first end those uses, and say so with `--shift-names`.

**Options.** The end of a generation could list the names that have passed on. That would protect running clients, but no spool, broker's queue or certificate. It was not tried. So a client that is left running in spite of `--shift-names` still goes by its name, with both symptoms.

**Test.** `test_keys_give_no_name_to_a_neighbour_unasked` in python/tests/crossing_test.py. `test_a_bar_follows_a_port_that_gets_its_key` makes such a change, and now gives the option.

**Cost.** Such a change needs the option. The order of an `apply --stop` has one more list in format 5.

# A Python dict dropped the earlier of two equal keys

**Found by** a model testing the connectors from outside (`python-repeated-key-dropped`). Charges of 1000 and 5 were saved, and totalled 5.

**Cause.** A dict travels as a list of keys and values, and the decoder let the later entry win.

**Fix.** The decoder raises, so no handler sees half a message. Alone, that let any sender stop a federate (`fixa-repeated-key-quarantines-reader`).
So an ingress port whose type is a dict refuses the message, and the MQTT bridge rejects it. They know it by the type's name, which is already stored. A mark in the schema would change the fingerprints of running federations.

The port first compared bytes, so `0.0` and `-0.0` passed (`fixe-dict-zero-keys-quarantine-reader`, found by a model testing the fix). It now drops the sign of each zero in a key before it compares.

**Left.** A C++ federate or driver may send anything. Such a message quarantines its reader, and says to take it as a list of records.

**Cost.** A set of the keys for each such message. One that an earlier release saved and has not yet handled now quarantines its reader.

**Tests.** `test_a_key_that_comes_twice_is_not_passed_over`, `test_zeros_of_either_sign_are_one_key` and `test_a_port_for_a_dict_refuses_a_key_that_comes_twice`, which failed before.

## A dict within another type

That is `python-nested-key-quarantines`. The port must refuse the message, and could not learn from what was stored that it should.
An ingress port is never in a Python shard, so its node may have no Python to ask. And the schema of a dict is that of a list of records with a `key` and a `value`, which C++ and Python may rightly send with a key twice.

**Fix.** A Python port has a fact for each dict, such as `.fees keys` is `distinct`. An ingress port gets those of all its readers, where it had only the first one's facts. They are outside the fingerprint, and one that only one side has is no contradiction.
The node checks the lists at those places. Its answer on a port's progress carries the places too, for the MQTT bridge. Without that the node's refusal would end the bridge, at each start, which is worse than the quarantine.

**Cost.** Four bytes for each port in that answer, one more question as the bridge starts, and a set of the keys for each dict. All of a bank's ports refuse such a message if any feeds a dict.

**Left.** The places are the plan's. A federation that an earlier version planned, or whose new code reads a list as a dict, gets the check only with a `change` (`python-unplanned-dict-quarantines`).

**A regression.** A model testing this fix turned a dict into a list, and the port went on refusing repeated keys, while `change` saw nothing to do (`fixd-dict-turned-list-still-refused`). A dict that a port gains or loses is now an edit. Both cases of `keys_test.py` failed before that.

**Tests.** `test_so_does_a_port_for_a_type_with_dicts_within_it_...` in `loading_test.py`, and `test_one_key_twice_in_an_inner_dict_...` in `odd_brokers_test.py`. Both failed before.

A `NewType` of a dict lacks the name by which the port first knew one, but has the fact. `test_so_does_a_port_for_a_new_type_of_dict` guards that.

## Open: keys that an enum makes equal

A model testing the clients from outside found `python-enum-keys-collide`. An enum's `_missing_` maps the numbers 7 and 8 to one member. The port compares bytes and saves the message, and the decoder then quarantines its reader.
No fix was tried. The port cannot run `_missing_`. Letting one entry win would lose the other, and passing `_missing_` by for keys would change how saved steps replay.
Passing it by only in a message that collides changes no saved step, and keeps both entries. But a handler that asks for `counts[Kind.UNKNOWN]` would then miss both in silence, which is worse than the quarantine. No dict holds two values under one member.

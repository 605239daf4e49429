# A Python dict dropped the earlier of two equal keys

**Found by** a model testing the connectors from outside (`python-repeated-key-dropped`). Charges of 1000 and 5 were saved, and totalled 5.

**Cause.** A dict travels as a list of keys and values, and the decoder let the later entry win.

**Fix.** The decoder raises, so no handler sees half a message. Alone, that let any sender stop a federate (`fixa-repeated-key-quarantines-reader`).
So an ingress port whose type is a dict refuses the message, and the MQTT bridge rejects it. They know it by the type's name, which is already stored. A mark in the schema would change the fingerprints of running federations.

The port first compared bytes, so `0.0` and `-0.0` passed (`fixe-dict-zero-keys-quarantine-reader`, found by a model testing the fix). It now drops the sign of each zero in a key before it compares.

**Left.** A dict within another type has no name in the schema, and a C++ federate may send anything. Such a message quarantines its reader, and says to take it as a list of records.
For ingress, the plan would have to say which lists are dicts, outside its fingerprint, and the directory would have to tell the bridge.

**Cost.** A set of the keys for each such message. One that an earlier release saved and has not yet handled now quarantines its reader.

**Tests.** `test_a_key_that_comes_twice_is_not_passed_over`, `test_zeros_of_either_sign_are_one_key` and `test_a_port_for_a_dict_refuses_a_key_that_comes_twice`, which failed before.

## Open: a dict within another type

That is `python-nested-key-quarantines`. The port must refuse the message, and cannot learn from what is stored that it should.
An ingress port is never in a Python shard, so its node may have no Python to ask. And the schema of a dict is that of a list of records with a `key` and a `value`, which C++ and Python may rightly send with a key twice.

A fix needs no new field, but the plan must hold more. It was not built.

1. `_facts.py` gives a port a fact for each dict, such as `.fees keys` is `distinct`. `match_types` already copies a reader's facts to its ingress, but only the first reader's. Facts are outside the fingerprint, and one that only one side has is no contradiction.
2. `repeats_a_key` takes the places of the dicts, from `planned_facts`, in place of the type's name.
3. The directory's `Ports` carries those places, for the MQTT bridge. Without that the node's refusal would end the bridge, at each start, which is worse than the quarantine.

A federation planned earlier would get the check at its next `change`.

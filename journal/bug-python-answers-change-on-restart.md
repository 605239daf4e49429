# A restart or a replay changed a Python federate's answers

Found by a model testing the connectors from outside. Each test was seen to fail first.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `connectors-python-decimal-context` | The node billed 0.12, and `replay` 0.13. | `decimal` keeps its rounding for each thread. The top level ran on one, and handlers on another. | The top level runs in a context of its own, and each federate in a copy of that. A copy for each call, tried first, lost what `initial()` had set (`fix5-python-rounding-set-in-initial-lost`). | `test_what_the_top_level_sets_...` |
| `connectors-python-nan-in-set` | Ten equal scans gave three outputs. | A NaN hashes by its address. | Every NaN hashes as 0. | `test_every_nan_hashes_alike` |
| `connectors-python-attribute-not-caught` | 110 was billed, and 100 after a restart. | A frozen dataclass's `__dict__` was not checked, and `cached_property` goes past `__setattr__`. | A snapshot checks every record's `__dict__`, and the federate's own. | `test_a_cached_property_...`, `test_an_attribute_beside_...` |

Refusing `cached_property` when the class is declared would be earlier. But kept code that has one could then not be loaded at all.

A context's copy is shallow, so federates still shared one mutable rounding (`fix7-python-federates-share-rounding`); each now has its own.
A companion that two modules share was [mended later](bug-python-second-module-loses-rounding.md).

**Cost.** A context is entered for each call. A federate that has such an attribute is now quarantined at its next snapshot, even if the attribute was only a cache. Steps that an earlier release made with the wrong rounding now replay differently.

## Not fixed then: `connectors-python-shared-frozen`

A frozen dataclass or tuple that two fields share comes back from a snapshot as two, so `job is not current` changes its answer. Two ways were worked out on paper, and neither was built.

- Back references, as for lists. That changes the encoding of every stored state, and a state has no mark of its encoding.
- A list of aliases after the state, which old states simply lack. But immutable objects are often shared with what no snapshot holds: a constant, a default, or `params`. After a restart two fields would share one object and a third, set from the constant, another. That snapshot differs from the one that a copy which never restarted makes, and sound code is quarantined.

The second was [built later](bug-python-shared-frozen.md).

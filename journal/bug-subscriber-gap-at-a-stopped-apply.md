# A subscriber of an ingress port missed messages at each `apply --stop`

**Found by** a model that checked its record of clients' requests: `record-subscriber-gap-at-apply-stop`.

**How it showed.** `tail gate --follow` left out 2 to 13 confirmed messages, with no warning.

**Cause.** A port goes on saving after the stop's tag, until its node exits. A subscriber that had been told that it had everything up to the stop took that for the end of the log, and went on in the next generation.

**Fix.** A lane with an ingress port or its presence reads on to the old log's last entry. Other lanes that were in touch still skip that, since no federate emits after the stop, and thousands of vehicles would each open an old log. The old log is not filtered by tenure, so a subscription to a seat's own port fails if it did miss something.

**Test.** `PlacesTest` in `python/tests/crossing_test.py`, with no replay window. It missed ten messages before the fix.

**Elsewhere.** Python and the bridge share the code. `until_stop` is sound: it promises what is tagged up to the stop, and its cursor leads to the rest.

**Cost.** Such a subscriber asks one more question as it crosses.

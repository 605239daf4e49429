# Clearing one fault cleared those that Python could not name

**Found by** a model testing the Python SDK from outside, as `flag-complement-drops-unknown-bits`.

**Cause.** Python's `~Fault.HOT` is the very object `Fault.WET`, so `&` could not tell clearing one bit from testing the other.

**Fix.** `~` gives a twin of that value, which equals it and is sent as it, but which `&` takes for all the other bits. That holds for flags of ports, states and params, and for those of a module's own files. A state lists its twins, so that a failover changes no result. The test is `test_a_complement_clears_only_its_own_bits` in `python/tests/codec_test.py`.

A negative number, as in C++, would be simpler, but a program that sends `~faults` would then send every unknown fault.

**Cost.** `~Fault.HOT is Fault.WET` is now false. Format 5 gains the list `complements:`. Saving an enum takes one more look-up, and `==` is slower on a class whose `~` has been used.

# Giving a bank its keys moved a force-off's bar to another vehicle

**Found by** a model testing the operator's tools from outside: `ops6-keys-move-bar-to-another-vehicle`.

**How it showed.** The wreck signed on with no `readmit`, and a sound vehicle was refused.

**Cause.** A change carried a port's bar by the text of its name, which keys change.

**Fix.** The bar takes the name of the port's successor. `apply --stop` and `restore` share that code. A holder that is named like a federate no longer passes for a port.

**Test.** `test_a_bar_follows_a_port_that_gets_its_key` in `python/tests/crossing_test.py`, which failed before.

**Cost.** None.

# A seat that is taken during a stop starts from the old tariff

**Fixed for changes, and open for a plain start with new code.** A model found it by checking a record of clients' requests from outside.

**How it showed.** `apply --stop` raised a price from 5 to 7, and a vehicle took a seat while the stop stood. Its tenure began after the stop, and was charged 5 for as long as it lasted.

**Cause.** A sign-on makes the seat's state at once, with the code and params of the moment, even if its first tag is after a stop. The change carried that state over like any other.

**Fix.** `read_federates` takes a seat's federate or a spare for one that has never run, if its tenure begins after the stop. The new code then makes its state. This also covers a first tag that was given ahead of the clock just before the stop. A tenure that begins before a pending common tag keeps its state, since that tag's params are the earlier ones. It costs nothing, and nothing new is stored.

**Test.** `SignOns.AfterTheStopStartFromTheParamsOfTheChange`. The find's script passes too.

**Still open.** After `stop`, a start with another module is no change, so the new code loads the state that the old code made. tests/known_issues/operations/seat-taken-in-stop-keeps-old-code shows it. Two ways were weighed, and neither was built:

- The sign-on could wait while a stop stands. That turns away the client's other messages too, and misses a tag that was given just before the stop.
- The handover to a node's own code could start such a federate afresh. That needs a rule that replays follow too, in the separate paths of C++ and Python. It is the better way.

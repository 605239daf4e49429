# The VDA 5050 example dropped a vehicle's second last will

**Found by** a model testing the bridge from outside: `bridge-vda-second-last-will-dropped`.

**How it showed.** After a vehicle's second outage the dispatcher took it to be online, and its order was lost.

**Cause.** The example's route had `id = "headerId"`, but a will is the same bytes at each automatic reconnection.

**Fix.** The route has `at_least_once`, which a state can bear. The manual says so for any topic whose bytes can recur.

**Test.** `Vda5050.AVehiclesLastWillCountsEachTime`.

**Cost.** Each connection of the bridge saves each vehicle's retained state again, so the example's other test counts three more.

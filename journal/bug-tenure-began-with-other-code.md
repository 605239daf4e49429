# A tenure began with one version's code and another's params

**Found by** two models testing the product from outside: `record7-seat-begins-with-other-versions-code` and `ops7-seat-starts-with-other-versions-code`.

**How it showed.** Vehicles took seats during an `apply` of code and a tariff. Within a second of the common tag, `initial` ran the new code with the old tariff, or the reverse, and that state lasted for the tenure.

**Cause.** A sign-on took the params of its first tag, but whichever code held the instance. Only a step asked which code its tag belongs to.

**Fix.** A sign-on and a spare's start now prepare each federate for the first tag, by the same call as a step. So the way back of a rollback is covered too, which was read and not run.

The same mistake was possible without code. A step waits while a proposed common tag is undecided, but a sign-on past that tag went ahead with the old params. It is now refused for the time being, and the client asks again by itself. So it is while the seat waits for code.

**Tests.** `FirstState.ComesFromTheCodeAndParamsOfItsTag` and `WaitsUntilTheSettingsOfItsTagAreKnown`, for C++ and for types that log their states.

**Cost.** Nobody can take such a seat while its shard is past a common tag and has not heard the decision. If new code that came with params cannot take a vacant seat over, that seat is quarantined when somebody asks for it, and no longer at its first step. The pool can then be full until the rollback releases it.

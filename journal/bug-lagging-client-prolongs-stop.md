# A client with old tags holds `apply --stop` for its whole timeout

**Open.** A model found it by testing the clients from outside. tests/known_issues/edge/lagging-client-prolongs-stop shows it.

**Likely cause,** which has not been traced: the port goes on taking tags from before the stop, so `StopTally` never sees all shards at rest. No fix has been tried.

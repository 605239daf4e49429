# A `stop --at` that was waiting put off other stops, and turned `skip` off

Found by models that tested ordering and the operator's tools. Closes `order-request-stop-put-off`, `operator-request-stop-overridden`, `order-skip-ignored-before-stop` and `operator-pending-stop-disables-skip`.

**How it showed.** With `stop --at 1h` waiting, a federate's `request_stop()` was put off by the hour, and a timer with `skip` made up 20 of 20 ticks of a freeze.

**Cause.** The far tag was logged at once, and where two stops differed the later won. `skip` was off whenever a shard had any stop.

**Fix.** The coordinator keeps the tag to itself until 2 s before it, and an earlier stop simply ends the nodes first. `skip` works up to a stop's tag.
Letting a request lower a standing stop was the other way. But then two coordinators no longer agree by the rule that a tag only rises, and a shard may have passed the lower tag.

**Tests.** `StopTally.TellsNoShardOfADistantTagAndKeepsNoOtherStopAlive` and `DecidedStop.TimersSkipUpToAStopThatIsAhead`.

**Cost.** `status` does not show a stop that is more than 2 s ahead. A request within those 2 s runs on to that stop's tag.

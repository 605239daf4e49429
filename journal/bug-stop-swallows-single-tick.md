# A stop swallowed a single tick

A model testing the ordering from outside found it (order5-stop-swallows-seat-startup).

**How it showed.** Of 50 seats that were taken while `tagwarden stop` ran, 13 to 20 never had their startup tick, and charged no entry fee.

**The cause.** Those tenures began past the stop's tag. The gap of a stop left out every tick in it, even a timer's only one.

**The fix.** A gap puts every single tick off until its end, as it already did for a federate that a change adds. Refusing seats during a stop was the other option. It misses a seat that is taken just before the stop is proposed, and every tick with an offset.

The first try failed its test, since the shard that decides stops passed its gaps to the others without the new field.

**The test.** `SeatBeginning.AStartupTickThatAStopCoversComesAtTheNextStart` in tests/recovery.

**Elsewhere.** A single tick with an offset, an ordinary federate's and a spare's all go through the same line.

**The cost.** `Gap` has one more field in format 5, so that older gaps replay as they ran. A single tick that a stop used to cancel now comes at the next start.

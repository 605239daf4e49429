# A roamer made one needless stop after its start

A model testing the clients from outside found it (edge-roamer-stops-once-after-start).

**How it showed.** A period and a deadline after its start, a vehicle whose commands were all on time made an emergency stop.

**The cause.** One device of the watchdog had two jobs: to stop a vehicle that never gets a command, and to stop it on the roamer's own demand. Nothing fed it, and its lapse could not be told from a demand.

**The fix.** They are two devices. The first one's lapse is passed over if a seat counts by then, and the second has no schedule.

**The test.** `Roaming.TheFirstCommandIsNoLongerOwedOnceASeatCounts` in tests/clients. The fix costs nothing.

# A roamer said that it was signed off while it held a seat

Models testing the ordering and the clients from outside found it (order5-roamer-signed-off-after-refusal, edge-rebooted-roamer-parks-in-vain).

**How it showed.** `is_signed_off()` was true, and `fleet` showed the vehicle silent in its seat. That happened if its last reading was refused, and if it parked after a restart.

**The cause.** The roamer went by its own memory. It took any refusal of a sign-off to mean that the tenure was over, and it knew nothing of an earlier program's seats.

**The fix.** A new request, `FindSeats`, asks a shard in which pools a holder has a seat. The roamer asks each shard with a pool after a sign-off fails, when it first has no pool, and when it is given a tenure that is older than itself. It signs off whatever it finds and does not want.

Asking at every start would be simpler, but 3,000 vehicles would each call every zone just as all are taking seats. So a vehicle that restarts in none of its old zones keeps those seats until it first parks.

**The tests.** `Roaming.ItIsSignedOffOnlyOnceItsSeatIsGoneThoughItsLastReadingIsRefused` and `AfterARestartItGivesUpTheSeatsThatItNoLongerNames` in tests/clients.

**Elsewhere.** A restart at a border had the same fault, and is in the second test. Every exit from a zone takes the path of the first.

**The cost.** Protocol 5 has one more request. A program's first `is_signed_off()` waits for every shard that has a pool.

**A bug that the fix caused.** A model testing the fix found that a roamer which parked took its vehicle's seat in an unrelated pool from another program, and was never signed off (fix6-roamer-ousts-vehicles-other-seat). The search went by the holder alone. The answer now names each seat's ingress banks too, and the roamer gives up only seats that have its first port. Going by the pools that it has named would not do, since a restarted roamer may have named none. The test is `Roaming.ItParksAndLeavesItsVehiclesSeatInAnotherKindOfPoolAlone`.

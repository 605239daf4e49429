# A driver's port stayed off after `readmit`

**Found by** a model testing the operator's tools from outside (`ops6-readmitted-driver-never-signs-on`). After `force-off` and `readmit`, the driver failed each second for good, even across a restart.

**Cause.** A `Feed` cannot sign on, and the node never did so for it.

**Fix.** After a run whose messages were refused, the node signs the port on before it starts the driver again. While the port is barred, that fails and the device is not opened. Signing on before every run was the other option, but a sound driver would then wait for its shard to save something before it could open its device.

**Test.** `Sessions.ADriverGoesOnOnceItsPortIsReadmitted` in tests/clients.

**Elsewhere.** By reading, a parked port that gets a driver in a change is refused in the same way, and so is signed on too.

**Cost.** If the node starts with the port off, the driver's first run is refused, and it goes on a second later.

## A quiet driver lost two readings

**Found by** a model testing the clients from outside (`clients-readmitted-driver-loses-readings`). A driver that published nothing while its port was off never learnt of it, so the port stayed off after `readmit`. Its next reading was refused, and the one after that made it throw. A `complete` ledger booked 1, 4, 5 and 6.

**Cause.** The fix above waited for a refusal, and so paid for the sign-on with messages.

**Fix.** `readmit` itself signs a driver's port on, in the shard. That also covers a node that restarts in between. Having the node watch for the readmission was the other option, but it needs a thread that polls, and leaves a gap.

**Test.** `Sessions.ADriverThatWasQuietWhileItsPortWasOffLosesNothing`, which fails without the fix.

**What stays.** A reading that is published while the port is off is refused, and the driver's next call throws, as `Feed` says.

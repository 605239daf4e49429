# A driver's port stayed off after `readmit`

**Found by** a model testing the operator's tools from outside (`ops6-readmitted-driver-never-signs-on`). After `force-off` and `readmit`, the driver failed each second for good, even across a restart.

**Cause.** A `Feed` cannot sign on, and the node never did so for it.

**Fix.** After a run whose messages were refused, the node signs the port on before it starts the driver again. While the port is barred, that fails and the device is not opened. Signing on before every run was the other option, but a sound driver would then wait for its shard to save something before it could open its device.

**Test.** `Sessions.ADriverGoesOnOnceItsPortIsReadmitted` in tests/clients.

**Elsewhere.** By reading, a parked port that gets a driver in a change is refused in the same way, and so is signed on too.

**Cost.** If the node starts with the port off, the driver's first run is refused, and it goes on a second later.

# A node behind a forwarded port never started its drivers

**Found by** a model testing the clients from outside: `driver-never-starts-behind-forwarded-port`. The node's router did not turn its calls round, and `status` was healthy.

**Cause.** Drivers are clients, and called their node at the cluster file's address.

**Fix.** They call the address that it listens on, or loopback if that is any address. So they need no name to be resolved either. It costs nothing.

**Elsewhere.** The coordinator of a stop and the node's page made the same call, and now use the same function, with no test of their own. A change reads its own files from the disk, and a fetch of code goes on to the next node. A driver that cannot reach even that address is still no trouble in `status`.

**Test.** `Devices.ADriverNeedsNoRoute...` failed before.

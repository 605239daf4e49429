# One hang counted as two offences, and cost a sink its fail-safe

**Found by** a model testing the clients from outside (`one-hang-costs-the-fail-safe`).

**How it showed.** A delivery polled for ever with its sink's mutex held, on a busy core. The restarted node said that the sink had "crashed or hung twice", and never stopped the valve.

**Cause.** A spinning call is charged only its CPU time, so the fail-safe that waited for the mutex passed the `time_limit` first. The delivery was convicted next, in the same process.

**Fix.** All of a federate's convictions in one process are one offence. The limit is there to bound restarts, and one process costs one.

| Option | Why not |
|---|---|
| Do not charge a fail-safe while a delivery is under way | One that really hangs would go unnamed beside a busy sink. |
| Charge a spinning call the time that it waits for a core | A busy host would quarantine sound federates. |

**Cost.** A sink with two separate faults in one process may restart its node once more. The fail-safe may be named in the log, though the delivery is to blame.

**Test.** `Legacy.CallsThatFailInOneProcessAreOneOffence` failed before. `Offender` still shows that two processes count as two.

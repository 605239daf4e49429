# Signing off

## The problem

A terminal was tried with 33 machines as real clients. Each tags its own moves, and billing is `complete`, so it waits for every one of them. Switching one carrier off stopped all billing.
The only way out was to end the carrier's stream, which is for ever. A promise of progress could not help either: it cannot be taken back, so a carrier that promised a night's silence could not start early.

## The options

| Option | Why not, or why |
|---|---|
| Take a closed connection, or a long silence, for absence | The vehicle may have moves that are not saved. A statement would then see half a picture and not know it. |
| The shard logs progress for each parked port | A record for each port at each interval: 3,000 parked ports at 40 a second are 120,000 records a second. |
| **A logged sign-off, and then silence up to the shard's ceiling** | Chosen. Stamped ports already promise silence by the clock under one logged ceiling, which a takeover restores. It costs one record at each end, and 40 a second for the whole shard. |

A stamped port promises only up to the present, since it may need the next tag at once. A port that is signed off promises right up to the ceiling, 25 to 50 ms ahead. So a reader in another shard never waits a commit for it, and it is looked at 40 times a second and not 1,000.
The price is that a sign-on takes effect up to 50 ms later. `sign_on` waits that out, because the first thing that any program does next is to tag with `now()`.

A sign is an item of the session, like progress. So it queues behind the messages before it, is saved exactly once, and takes part in a replay's comparison, with no new protocol.

## How a reader learns of it

The first design sent sign-ons and sign-offs as a new kind of record on each channel. That needs a new case in the batch, the links, the queues, snapshots, thinning, `verify`, `change` and both SDKs.
Instead a port has a second output, `presence`, which exists only if the file wires it. Its messages are ordinary, so order, delays, replay and carrying through a change all hold already, and the SDKs gain only a struct.

One question was left: how far that output promises silence while the client is signed on.

| It keeps to | Good for | Bad for |
|---|---|---|
| The client's progress | A statement: a forced sign-off comes at the tag from which moves may be missing | A reader with a deadline, which would time it out at every tick of a silent vehicle, and then get the sign-off as tardy |
| The clock | That reader | A statement between the wreck's last progress and the operator's command, which would not know |

The planner picks the first just where the port has a `complete` descendant.

## What went wrong

- A stamped port raised the ceiling to 50 ms past its own floor, and a sign-on puts the floor at the ceiling. Each round of signing off and on would have added 50 ms, with no time passing. The ceiling now counts from the clock.
- The sign was first a signed enum. The notes' encoding has no case for a signed number, and took it for a struct that holds itself, so every replay spun for ever.

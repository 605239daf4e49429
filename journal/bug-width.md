# A wider port overran a state that was sized for the old width

**Found by** a model using the port example as an operator would. It grew a pool from 4 seats to 60 with `apply --stop`, which exited with 0.
The four vehicles in new seats got no brake command, and one or two of three nodes died of damaged memory within 3 s, in three runs of three.

## Cause

`OpenZone::initial` sized a vector by `self.width(tracks)`, as the manual suggests, and its reactions indexed it by slot. A change keeps the state and widens the port.
It refused slots that shift, but a slot that is only added takes nothing from anyone, so it passed. No hook told the federate, and `migrate` is static, so even a migration could not learn the width.
Both ledgers had the same pattern with `.at()`, so a new account would have quarantined billing.

## How a federate follows

| Option | Verdict |
|---|---|
| Resize in each reaction, by `size()` | It already works, but an `Event` has no `size()`, and nothing makes anyone do it. |
| A container that resizes itself as it is loaded | It is a new shape for the codec, the facts and Python, and does not help a count or a matrix. |
| A hook at every `load` | It needs nothing from the ABI. But a hook that is not idempotent, or a handler that shrinks the vector on purpose, would make a recovered copy differ from the leader. |
| A flag in the version that `load` is given | An earlier module throws at it, and that cannot be told from a hook that throws. |
| A hook that only `change` calls | Chosen. It runs once for all copies, as a migration does, and a failure refuses the change. |

`abi::Instance` cannot gain a virtual function while ABI 3 stays, so the hook is a second interface, `abi::WidthFollower`. An earlier module does not have it.

## How a type that cannot follow is found

The first thought was to have `Self::width` set a flag. That is blind to every module that is already built, which are the very ones that have no hook.
So `change` makes the type's initial state at the old widths and at the new, with the same code and params. If they differ, the state depends on the width.
The same pair tests the hook, which must turn one into the other. That catches a hook that forgets one of two vectors. A type that only calls `reserve` is not refused.

If `initial` throws at the old widths, as it may when the new params suit only the new ones, there is nothing to compare. The type then needs the hook, which goes untested.

**What it cannot see.** A handler that stores `size()` once, in a state that began empty. A handler may read `size()` at every tag quite safely, so refusing all that read it would refuse sound types. The manual states this.

**Cost.** Three more instances for each federate whose width changes, during the change. The zone now indexes with `.at()`, so a short state quarantines it by name and damages nothing.

# The SDK's dispatch, and field names

## Dispatch

The port takes about 1.4 million turns a second, and all of it should fit on one core, so a turn must cost tens of
nanoseconds and an instance little memory. The familiar design (an object per federate, whose ports and `std::function`
reactions register with it) would give each of 20,000 federates its own copies of names and handlers, and lets a handler capture
something that no snapshot sees. It was not built.

Instead one prototype describes a type, and an instance is its `State` and `Params` and four words. A handler captures nothing, so its
type is all there is to it: `run` keeps a plain function pointer, in which each parameter is resolved at compile time.
A second write is caught by a bit mask on the stack, or for a wide output by a turn number for each slot, which never needs clearing.

Values of fixed size are encoded with one growth of the buffer, and those without padding or booleans with one `memcpy`.
The bytes are the same as field by field.

Measured by calling 3,000 instances in turn 1,000 times through the module interface, with every input present (g++ 12, -O2, a busy 32-core virtual machine):

| Type | ns a turn |
|---|---|
| One input, one timer, a 24-byte output, and no work | 32 |
| Pose | 43 |
| Radar | 53 |
| Guard | 64 |
| Fusion | 94 |
| Lidar | 103 |

At the port's rates that is under 0.08 cores for the reactions and their dispatch together.

Forcing flat payloads to be decoded inline, so that a handler might copy only the fields it uses, showed no gain above the noise (Guard 37-38 ns before and
33-47 after; Fusion 54-66 and 79-103), so it was taken out again.

## Field names

JSON and params need field names, and Boost.PFR 1.81 has none. A macro that lists the fields can fall out of step with its struct.
Passing a field's address as a template argument and reading `__PRETTY_FUNCTION__` needs nothing from the user, and gives the same
schemas under g++ 12 and clang 19. The address is taken in a real, defined object, so types in unnamed namespaces work too.

## Sinks

A sink holds devices and sockets, so it is an object of its own with ordinary callbacks. Its ports are learnt by constructing one, which
`tagwarden check` does too; that is why there is an `open` hook and no constructor that takes the params.

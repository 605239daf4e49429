# Python

## In the node's process, behind a plug-in

A child process would have kept the interpreter's faults out of the node, but each turn would cost a round trip, and killing the child for one federate's loop would
lose the state of all the others. That was reasoned, not built. So the interpreter is embedded, and only `python_host.so` links with it. The extension uses the SDK's own
registry, dispatch, writers and readings, so a rule such as "written twice" exists once.

The planner's `slow` lane looked like the place for Python, but it shares the bulk thread, and its C++ federates have deadlines too. Python got a lane and a thread of its own.
The node's fail-safe watchdog calls `fail_safe` under a lock that real-time workers take for their own sinks. A Python sink therefore only posts a semaphore there.

## Ending a call

The containment code leaves a call by a jump and restarts the node. For `while True: pass` that is needless, so the watchdog first has an exception raised in the call.
Two things followed:

- A handler that catches the exception would give a result that depends on the clock, so it fails anyway.
- A leader that spins loses its lead before it can log the quarantine, and so would each successor, for ever. An interrupted federate is barred on that copy, as an abandoned one is.

The jump stays for crashes and for C code. Afterwards the shard's other federates still run until the restart, on a thread state that points into the dead stack.
Deleting that state frees frames that live objects refer to, and a second state for the thread would confuse `PyGILState_Ensure`. So five of its fields are reset and the GIL
is let go. These are private to CPython, which ties the plug-in to 3.11; a static assertion says so.

## State

Pickle's bytes depend on which equal strings are one object, and recovery compares snapshots byte for byte. So a state is encoded by its hints. The test of that encoding is
that no handler can tell a restored state from the original, which a message's encoding fails in three ways: it rounds an `f32`, turns the `0` in a float field
into `0.0`, and makes two lists of one that was shared. A state's encoding keeps all three. A set's order depends on what it once held, which no encoding keeps, so sets are refused.

## A publisher that is dropped

The first test of a sink hung on `client.publisher().port("gate").publish(7)`: Python destroyed the publisher at the end of the line, with the message unsaved. That now warns.

## Where the time goes

The widest gap between two ways to move the same message was a Python object for each number: 16,384 floats cost the client 596 µs to read as a list and 103 µs as a `memoryview`,
and 428 against 196 µs to publish. With buffers a chain of large messages is as fast in Python as in C++ (8,400 and 7,300 reactions a second). A buffer is still copied once, since the
runtime's payload lasts only for the turn. For small messages, batches cut the client's time from 1.5 to 0.34 µs. A small reaction takes 1.5 µs against 0.25 µs in C++, and that gap stays.

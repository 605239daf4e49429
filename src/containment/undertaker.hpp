#pragma once

// A signal may land on a thread that the last duty needs, or that holds a lock which it needs. So the handler
// leaves the duty and the end to a thread that has no other work.

namespace tw::containment {

/// Starts that thread, once. It calls `end` with the signal that it is sent for.
void hire_undertaker(void (*end)(int signal), bool realtime);
/// Safe in a signal handler. Call it once.
void send_for_undertaker(int signal);

}  // namespace tw::containment

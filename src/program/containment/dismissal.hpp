#pragma once

// SIGINT, SIGTERM and SIGHUP tell a node to leave. One must count at whatever point of a restart it comes,
// and the kernel drops it if a container's first process has neither a handler for it nor blocked it.

namespace tw::containment {

/// Handles them from now on, but for a SIGHUP that is ignored. Each adds one to the semaphore, an `eventfd`,
/// of which this returns a descriptor for the caller to own. Call it once. Throws Error.
int heed_dismissal();
/// The process is ending, and they have their default action again.
void stop_heeding_dismissal();
/// Exits if one has come. For a wait in a node's start, before it has any duty.
void leave_if_dismissed();
/// Just before `execve`. One that has come, or comes later, waits for the next process, which may be the only
/// one that can stop the devices. No other signal stays blocked. Safe in a signal handler.
void hand_down_dismissal();

}  // namespace tw::containment

#pragma once

// SIGINT, SIGTERM and SIGHUP tell a node to leave. One must count at whatever point of a restart it comes.

namespace tw::containment {

/// Handles them from now on, but for a SIGHUP that is ignored. Each adds one to the semaphore, an `eventfd`,
/// of which this returns a descriptor for the caller to own. Call it once. Throws Error.
///
/// A service has no terminal, so the first serial line that a driver opens becomes that. Unless the node
/// `began_in_terminal`, the signals of a hangup and of the keys come from a device, and are dropped.
int heed_dismissal(bool began_in_terminal);
/// The process is ending, and they have their default action again.
void stop_heeding_dismissal();
/// Exits if one has come. For a wait in a node's start, before it has any duty.
void leave_if_dismissed();
/// Just before `execve`. One that has come, or comes later, waits for the next process. No other signal stays
/// blocked. Safe in a signal handler.
void hand_down_dismissal();

}  // namespace tw::containment

#pragma once

// Users' code may fork a worker that runs no other program, so close-on-exec does nothing for it. It would
// keep the node's ports and folder after the node's death, and pass on to the node a signal to end it.

namespace tw::os {

/// Marks a descriptor as one that a forked child must not keep. It may be invalid.
void withhold_from_forks(int descriptor);

/// From now on a forked child has /dev/null in place of each marked descriptor, and dies of SIGHUP,
/// SIGINT and SIGTERM, unless they are ignored.
void cut_forks_loose();

}  // namespace tw::os

#pragma once

namespace tw::trust {

/// Frees what OpenSSL keeps for this thread. That takes a global lock, and is otherwise done as the thread
/// ends.
void release_thread();

}  // namespace tw::trust

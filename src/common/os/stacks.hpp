#pragma once

namespace tw::os {

/// Every thread that starts from now on has a stack of at least 8 MiB, whatever the host's limit, and 128 MiB
/// of forbidden addresses past its end. So a large frame crashes, and does not write to a neighbour, even in
/// code that was built without -fstack-clash-protection.
void guard_thread_stacks();

}  // namespace tw::os

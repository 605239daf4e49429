#pragma once

#include <filesystem>

namespace tw::python {

/// Call it first. The process then outlasts the signals that ask a whole terminal or service to stop, since
/// its parent still needs it for that, and leaves a traceback if it crashes.
void take_signals();

/// Ends the process once its parent has ended, or has started itself anew. `scratch` is then removed.
void end_with_parent(pid_t parent, std::filesystem::path scratch);

}  // namespace tw::python

#pragma once

#include <chrono>
#include <filesystem>

namespace tw::python {

/// Call it first. The process then outlasts the signals that ask a whole terminal or service to stop, since
/// its parent still needs it for that, and leaves a traceback if it crashes.
void take_signals();

/// Watches for that long, and returns false once the parent has ended or started itself anew.
bool has_parent(pid_t parent, std::chrono::milliseconds watch = {});

/// Ends the process once its parent has ended, or has started itself anew. `scratch` is then removed.
void end_with_parent(pid_t parent, std::filesystem::path scratch);

}  // namespace tw::python

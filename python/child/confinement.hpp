#pragma once

// Keeps a module's federates to their own files, so that a step reads the same on every copy and on any day.
// It is meant to catch mistakes, and is no defence against code that sets out to get round it.

#include <optional>
#include <string>
#include <vector>

#include "module/child/messages.hpp"

namespace tw::python {

/// From now on the process refuses what the Policy does, and the start of other programs. It needs the GIL.
void confine(const module::Setup& setup);

/// The first refusal since the last call of this, even if the code has caught it.
std::optional<std::string> take_refusal();

/// The module's files that Python's `open` has been asked for since the last call of this.
std::vector<std::string> take_opened();

}  // namespace tw::python

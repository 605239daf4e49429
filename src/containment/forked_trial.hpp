#pragma once

#include <functional>
#include <optional>

#include "containment/verdict.hpp"

namespace tw::containment {

/// Runs `work` in a forked copy of the calling thread, which ends at the first crash or exit in a call into
/// the module. Returns the verdict on that call, without its place. There is none if `work` ends otherwise,
/// or not within `limit`, as when it needs another thread or a lock that one held.
std::optional<Verdict> first_crash_in_fork(const std::function<void()>& work, Duration limit);

}  // namespace tw::containment

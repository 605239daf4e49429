#pragma once

namespace tw::protocol {

/// What a node offers under this name are the ids of its host's modules, if its generation's run in their
/// place.
inline constexpr const char* unused_modules_file = "unused-modules";

}  // namespace tw::protocol

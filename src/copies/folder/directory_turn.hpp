#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "storage/descriptor.hpp"

namespace tw::folder {

/// Keeps `tagwarden up` and changes out of a directory, for as long as the descriptor lasts. If one of them
/// has it and no node is left there, as when `up` writes its report after a stop, this says so and waits.
/// Otherwise it throws Error.
storage::Descriptor take_turn_in(const std::filesystem::path& directory,
                                 const std::function<void(const std::string&)>& say = {});

}  // namespace tw::folder

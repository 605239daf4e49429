#pragma once

#include <string>

#include "history/notes.hpp"

namespace tw::order {

using history::Occasion;

/// The failure, with words for its occasion in front.
std::string reason_for(Occasion occasion, std::string_view failure);

}  // namespace tw::order

#pragma once

#include <string>

#include "history/clocks.hpp"

namespace tw::skew {

/// "7.02 ms (+/- 0.11) ahead of"
std::string to_text(history::Offset offset);
/// "late sender"
std::string_view to_text(history::Verdict verdict);

}  // namespace tw::skew

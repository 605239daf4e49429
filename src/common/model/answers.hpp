#pragma once

// Which delayed inputs of a seat may bring an answer to its holder: those whose sender hears from the seat,
// directly or through others, and whose messages go to no other seat.

#include "model/plan.hpp"

namespace tw {

/// Sets `InputSpec::may_answer` wherever it is needed and missing.
void mark_answers(Plan& plan);

/// As one that was planned before format 5 may.
bool lacks_answer_marks(const ShardSpec& shard);

}  // namespace tw

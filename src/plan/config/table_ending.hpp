#pragma once

#include "config/table.hpp"

namespace tw::config {

/// Throws LocatedError at a row of totals or a note below the table, which would otherwise become one more
/// federate or connection.
void refuse_totals_and_notes(const Table& table);

}  // namespace tw::config

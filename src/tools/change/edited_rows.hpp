#pragma once

// A member without a key is known by the place of its row alone. No comparison can tell an edit of that row
// from another row in its place, so the row must stay as it was.

#include <set>
#include <string>
#include <vector>

#include "change/lineage.hpp"

namespace tw::change {

/// Whether that federate had no key, and its row now differs by more than a new key column.
bool has_edited_row(const Lineage& lineage, FederateId is);

/// A sentence for each bank that has such a member, or has lost its key. The user vouches for the
/// `same_rows`, which are named as they were.
std::vector<std::string> find_edited_rows(const Lineage& lineage,
                                          const std::set<std::string>& same_rows = {});

/// A sentence for each bank whose first keys give one member the name that another had, unless that one is
/// `allowed` to leave it. Clients, spools, certificates and topics go by the name, and would follow it.
std::vector<std::string> find_shifted_names(const Lineage& lineage, const std::set<std::string>& allowed);

}  // namespace tw::change

#pragma once

#include "change/order.hpp"
#include "node/offered_files.hpp"

namespace tw::node {

/// The new plan's code. Throws Error.
abi::Catalog load_modules(const change::Order& order, const std::filesystem::path& folder);

/// Combines the exports in `pack`, and offers that proposal's result and parts. A node of the order that has
/// no export among them is left out. Whatever fails is an obstacle.
change::Verdict propose(const change::Order& order, std::uint64_t proposal,
                        std::vector<change::Export> exports, const std::filesystem::path& folder,
                        const std::filesystem::path& pack);

}  // namespace tw::node

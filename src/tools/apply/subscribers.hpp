#pragma once

// Durable subscribers come and go with the settings, since each is only a place in a log and an allowance.

#include "apply/edit.hpp"

namespace tw::apply {

struct SubscriberEdits {
  std::vector<history::SubscriberEdit> edits;  // For the next edition.
  std::vector<Difference> differences;
  std::vector<std::string> removed;  // By this edit.
  std::vector<std::string> rewired;  // These take a stop, and are left as they are.
};

/// `wanted` has the shards and channels of `stored`.
SubscriberEdits edit_subscribers(const Plan& stored, std::vector<history::SubscriberEdit> in_force,
                                 const Plan& wanted);

/// Why the subscribers cannot be edited without a stop. Only those in `may_drop` may be removed.
std::optional<std::string> objection_to_subscribers(const Plan& stored, const history::Edition& in_force,
                                                    const Plan& wanted,
                                                    const std::vector<std::string>& may_drop);

}  // namespace tw::apply

#pragma once

#include "client/hub.hpp"

namespace tw::client {

std::unique_ptr<Subscription> make_subscription(const std::shared_ptr<Hub>& hub,
                                                const SubscriptionOptions& options, const Schema* expected,
                                                const Facts& facts);

}  // namespace tw::client

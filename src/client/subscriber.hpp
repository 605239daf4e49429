#pragma once

#include "client/hub.hpp"

namespace tw::client {

std::unique_ptr<Subscriber> make_subscriber(std::shared_ptr<Hub> hub, const SubscriberOptions& options,
                                            const Schema* expected);

}  // namespace tw::client

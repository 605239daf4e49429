#pragma once

#include "client/hub.hpp"

namespace tw::client {

std::unique_ptr<Publisher> make_publisher(std::shared_ptr<Hub> hub, PublisherOptions options);

}  // namespace tw::client

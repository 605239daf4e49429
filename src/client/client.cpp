#include "tagwarden/client.hpp"

#include "client/hub.hpp"
#include "client/publisher.hpp"
#include "client/subscription.hpp"

namespace tw {

Client::Client(const std::vector<std::string>& addresses, ClientOptions options)
    : hub_(std::make_shared<client::Hub>(addresses, std::move(options))) {}

std::string Client::federation_name() const { return hub_->topology().name; }

std::chrono::system_clock::time_point Client::origin() const {
  return std::chrono::system_clock::time_point{hub_->topology().origin};
}

std::unique_ptr<Publisher> Client::publisher(PublisherOptions options) {
  return client::make_publisher(hub_, std::move(options));
}

std::unique_ptr<Subscription> Client::subscribe_raw(const SubscriptionOptions& options,
                                                    const Schema* expected) {
  return client::make_subscription(hub_, options, expected);
}

}  // namespace tw

#include "tagwarden/client.hpp"

#include "client/hub.hpp"
#include "client/publisher.hpp"
#include "client/subscription.hpp"
#include "os/descriptor_table.hpp"

namespace tw {

ClientThread::ClientThread() : thread_(client::IoThread::start()) { os::enlarge_descriptor_table(); }

bool ClientThread::make_realtime() const {
  thread_->home.require("client thread");
  return thread_->run([this] { return thread_->priority.raise(); });
}

std::uint64_t ClientThread::datagrams() const { return thread_->datagrams.load(std::memory_order_relaxed); }

Client::Client(const std::vector<std::string>& addresses, ClientOptions options)
    : hub_(new client::Hub(addresses, std::move(options), client::Hub::Awaits::confirmed_time),
           [](const client::Hub* hub) {
             if (hub->home().is_this_one()) delete hub;
           }) {}

std::string Client::federation_name() const { return hub_->topology().name; }

std::chrono::system_clock::time_point Client::origin() const {
  return std::chrono::system_clock::time_point{hub_->topology().origin};
}

Time Client::now() const { return hub_->latest().clock().now(); }

Age Client::age(Tag tag) const {
  const Duration as_of = boot_time();
  const Time latest = hub_->latest().clock().latest(tag.time);
  return {latest == forever ? forever : latest - tag.time, as_of};
}

ClockCheck Client::clock() const { return hub_->latest().clock().check(); }

std::unique_ptr<Publisher> Client::publisher(PublisherOptions options) {
  hub_->require_home();
  return client::make_publisher(current_hub(hub_), std::move(options));
}

std::unique_ptr<Subscription> Client::subscribe_raw(const SubscriptionOptions& options,
                                                    const Schema* expected) {
  return client::make_subscription(hub_, options, expected, {});
}

std::unique_ptr<Subscription> Client::subscribe_raw(const SubscriptionOptions& options,
                                                    const Schema& expected, const Facts& facts) {
  return client::make_subscription(hub_, options, &expected, facts);
}

}  // namespace tw

#include "mqtt/broker_list.hpp"

#include <nlohmann/json.hpp>

#include "base/random.hpp"
#include "tagwarden/client_age.hpp"

namespace tw::mqtt {
namespace {

using history::BrokerQueue;
using Json = nlohmann::json;

/// A broker that names sessions by the login gives it the bridge's own, which must not be erased.
constexpr Session list_session{.resumes = true, .expiry = never_expires, .window = 1, .takes_retained = true};

std::vector<BrokerQueue> queues_in(const Bytes& payload) {
  std::vector<BrokerQueue> queues;
  try {
    for (const Json& each : Json::parse(payload)) {
      const auto filters = each.at("filters").get<std::set<std::string>>();
      queues.push_back({each.at("name").get<std::string>(), {filters.begin(), filters.end()}});
    }
  } catch (const Json::exception&) {
    return {};  // No bridge wrote it.
  }
  return queues;
}

}  // namespace

BrokerList::BrokerList(const BrokerSettings& broker, const std::stop_token& stop)
    : topic_(list_topic(broker)),
      stop_(stop),
      link_(broker, broker.client_id + "-list", list_session, stop) {}

void BrokerList::exchange(Duration asked_at) {
  if (stop_.stop_requested() || boot_time() > asked_at + answer_timeout)
    throw BrokerLost("it did not answer a message on {}", topic_);
  link_.exchange(std::chrono::milliseconds{100});
}

std::optional<std::vector<BrokerQueue>> BrokerList::read() {
  expect_accepted(link_.subscribe(topic_), "the subscription to " + topic_);
  // Silence would not show that there is no list, so a mark follows it.
  const std::string mark = std::to_string(random_number());
  link_.publish({.topic = topic_, .payload = mark, .confirmed = true});
  std::vector<BrokerQueue> queues;
  for (const Duration asked_at = boot_time();; exchange(asked_at)) {
    for (const Message& message : link_.take_messages()) {
      if (message.topic != topic_) return std::nullopt;
      link_.acknowledge(message.packet, BrokerLink::held_by(message));
      if (message.is_retained) queues = queues_in(message.payload);
      if (!std::ranges::equal(message.payload, mark)) continue;
      link_.unsubscribe(topic_);
      return queues;
    }
  }
}

void BrokerList::write(const std::vector<BrokerQueue>& queues) {
  Json list = Json::array();
  for (const BrokerQueue& queue : queues) list.push_back({{"name", queue.name}, {"filters", queue.filters}});
  const std::optional<int> number =
      link_.publish({.topic = topic_, .payload = list.dump(), .confirmed = true, .is_retained = true});
  for (const Duration asked_at = boot_time(); !link_.settled();) exchange(asked_at);
  if (!number || link_.take_answers()[*number]) throw BrokerRefusal("the list is too large for it");
}

}  // namespace tw::mqtt

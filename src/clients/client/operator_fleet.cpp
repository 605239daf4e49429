// What an operator asks about vehicles, and does to them.

#include <fmt/core.h>

#include <set>
#include <thread>

#include "client/hub.hpp"
#include "client/operator.hpp"

namespace tw::client {
namespace {

/// An order for each shard that has some of those ports, or where the holder may have a seat.
template <class Order>
std::map<ShardId, protocol::Request> orders_for(Hub& hub, const std::vector<std::string>& patterns,
                                                const Order& order) {
  std::map<ShardId, Order> orders;
  for (const protocol::PortEntry& port : hub.find_ports(protocol::FindPorts{patterns}, nullptr, {}).ports) {
    if (port.ingress == protocol::Ingress::no) throw ClientError(port.name + " is not an ingress port");
    orders.try_emplace(port.shard, order).first->second.federates.push_back(port.federate);
  }
  const std::vector<protocol::ShardEntry>& shards = hub.topology().shards;
  for (ShardId shard = 0; shard < shards.size() && patterns.empty(); ++shard) {
    if (!shards[shard].pools.empty()) orders[shard] = order;
  }
  return {orders.begin(), orders.end()};
}

/// Asks until the leaders have answered, or the time is up. `requests` keeps those that are left.
template <class Answer>
std::vector<Answer> ask_until_answered(Operator& federation, std::map<ShardId, protocol::Request>& requests,
                                       Duration timeout) {
  constexpr Duration between_tries = std::chrono::milliseconds{20};
  constexpr Duration patience_with_one = std::chrono::seconds{2};
  std::vector<Answer> answers;
  for (const Instant since = steady_now(); !requests.empty() && steady_now() - since <= timeout;) {
    for (auto& [shard, reply] : federation.ask_leaders(requests, std::min(timeout / 2, patience_with_one))) {
      if (auto* answer = std::get_if<Answer>(&reply)) {
        answers.push_back(std::move(*answer));
        requests.erase(shard);
      }
      const auto* refused = std::get_if<protocol::Refused>(&reply);
      if (refused != nullptr && !refused->temporary) throw ClientError(refused->reason);
    }
    if (!requests.empty()) std::this_thread::sleep_for(between_tries);
  }
  return answers;
}

template <class Answer>
std::vector<Answer> give_orders(Operator& federation, std::map<ShardId, protocol::Request> orders,
                                Duration timeout) {
  std::vector<Answer> answers = ask_until_answered<Answer>(federation, orders, timeout);
  if (orders.empty()) return answers;
  throw Unavailable(
      fmt::format("shard {} did not confirm that. It is safe to ask again", orders.begin()->first));
}

}  // namespace

protocol::Tenures Operator::force_off(const std::vector<std::string>& patterns, const std::string& holder) {
  const auto order = [&](const std::vector<std::string>& ports, const protocol::ForceOff& asked) {
    return give_orders<protocol::Tenures>(*this, orders_for(*hub_, ports, asked), hub_->options().timeout);
  };
  protocol::Tenures all;
  std::set<std::string> holders;
  for (protocol::Tenures& answer : order(patterns, {.holder = holder, .bars = true})) {
    std::ranges::move(answer.tenures, std::back_inserter(all.tenures));
    holders.insert(answer.barred_holders.begin(), answer.barred_holders.end());
  }
  all.barred_holders.assign(holders.begin(), holders.end());
  // Only now, so that a mistyped name bars nobody.
  if (!holders.empty()) order({}, {.holder = holder, .bars = true, .forced_elsewhere = all.barred_holders});
  return all;
}

std::vector<std::string> Operator::readmit(const std::vector<std::string>& patterns,
                                           const std::string& holder) {
  std::set<std::string> names;
  for (const protocol::Readmitted& answer : give_orders<protocol::Readmitted>(
           *this, orders_for(*hub_, patterns, protocol::Readmit{.holder = holder}), hub_->options().timeout))
    names.insert(answer.names.begin(), answer.names.end());
  return {names.begin(), names.end()};
}

Operator::Posts Operator::fleet(const std::map<ShardId, std::vector<std::uint32_t>>& channels) {
  std::map<ShardId, protocol::Request> questions;
  const std::vector<protocol::ShardEntry>& shards = hub_->topology().shards;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].has_ingress) questions[shard] = protocol::GetFleet{};
  }
  for (const auto& [shard, read] : channels) questions[shard] = protocol::GetFleet{read};
  Posts posts;
  for (protocol::Fleet& fleet :
       ask_until_answered<protocol::Fleet>(*this, questions, hub_->options().timeout)) {
    std::ranges::move(fleet.posts, std::back_inserter(posts.all));
    std::ranges::move(fleet.readers, std::back_inserter(posts.readers));
  }
  for (const auto& [shard, question] : questions) posts.unanswered.push_back(shard);
  return posts;
}

}  // namespace tw::client

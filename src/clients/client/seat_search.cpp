#include "client/seat_search.hpp"

#include "client/give_up.hpp"
#include "client/leader_call.hpp"
#include "protocol/found_seat.hpp"

namespace tw::client {
namespace {

/// A shard that is down must not hide the seats in the others.
constexpr Duration patience_with_pool = std::chrono::seconds{2};
constexpr Duration between_searches = std::chrono::seconds{1};

}  // namespace

SeatSearch::Found SeatSearch::ask_each_shard(const std::string& bank) const {
  thread_gives_up = closing_;
  const std::shared_ptr<Hub> hub = current_hub(hub_);
  const std::string prefix = protocol::found_seat_prefix(bank);
  Found found;
  for (ShardId shard = 0; shard < hub->topology().shards.size() && !closing_.stop_requested(); ++shard) {
    if (hub->topology().shards[shard].pools.empty()) continue;
    const std::optional<protocol::Reply> reply =
        LeaderCall{*hub, shard}.ask(protocol::FindSeats{holder_}, patience_with_pool);
    if (const auto* refused = reply ? std::get_if<protocol::Refused>(&*reply) : nullptr;
        refused != nullptr && !refused->temporary)
      throw ClientError(refused->reason);
    const auto* held = reply ? std::get_if<protocol::SeatsFound>(&*reply) : nullptr;
    found.is_all &= held != nullptr;
    if (held == nullptr) continue;
    for (const std::string& seat : held->pools) {
      if (seat.starts_with(prefix)) found.pools.push_back(seat.substr(prefix.size()));
    }
  }
  return found;
}

std::vector<std::string> SeatSearch::poll(const std::string& bank) {
  if (!round_.valid() && is_wanted_ && boot_time() >= try_at_) {
    round_ = std::async(std::launch::async, &SeatSearch::ask_each_shard, this, bank);
    is_wanted_ = false;
    passed_over_.clear();
    return {};
  }
  if (!round_.valid() || round_.wait_for(Duration{}) != std::future_status::ready) return {};
  try_at_ = boot_time() + between_searches;
  const bool was_asked_again = std::exchange(is_wanted_, true);  // In case the round has failed.
  Found found = round_.get();
  is_wanted_ = was_asked_again || !found.is_all;
  std::erase_if(found.pools, [&](const std::string& pool) { return passed_over_.contains(pool); });
  return std::move(found.pools);
}

}  // namespace tw::client

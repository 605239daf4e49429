#include "shard/lead/backlogs.hpp"

#include <limits>
#include <ranges>

#include "order/snapshot.hpp"

namespace tw::shard {
namespace {

/// Waiting inputs that are less than this share of what is stored are not what fills the shard.
constexpr std::uint64_t backlog_share = 64;
/// The fence may leave behind federates that together have this share of the waiting inputs.
constexpr std::uint64_t left_behind_share = 8;
/// The others may grow by this share of them, for the sake of a later backlog.
constexpr std::uint64_t growth_share = 16;

}  // namespace

Backlogs::Backlogs(const LeaderParts& parts)
    : parts_(parts), least_bytes_(parts.state.members.size(), std::numeric_limits<std::uint64_t>::max()) {}

void Backlogs::look(std::uint64_t stored) {
  stored_ = stored;
  total_ = 0;
  waiters_.clear();
  for (std::uint32_t federate = 0; federate < least_bytes_.size(); ++federate) {
    const order::Member& member = parts_.state.members[federate];
    const std::uint64_t bytes = order::backlog_bytes(member);
    least_bytes_[federate] = std::min(least_bytes_[federate], bytes);
    const Time next = member.next_event().time;
    if (bytes == 0 || next >= parts_.engine.now()) continue;
    waiters_.push_back({next, bytes, federate});
    total_ += bytes;
  }
  std::ranges::sort(waiters_);
}

Time Backlogs::start(Time from) const {
  if (total_ > stored_ / backlog_share) {
    std::uint64_t behind = 0;
    for (const Waiter& waiter : waiters_) {
      behind += waiter.next >= from ? waiter.bytes : 0;
      if (behind > total_ / left_behind_share) return waiter.next;
    }
  }
  Time oldest = forever;
  for (const order::Member& member : parts_.state.members) {
    if (const Time next = member.next_event().time; next >= from) oldest = std::min(oldest, next);
  }
  return oldest;
}

Time Backlogs::start_of_growth() const {
  std::uint64_t grown = 0;
  for (const Waiter& waiter : waiters_) {
    grown += waiter.bytes - least_bytes_[waiter.federate];
    if (grown > total_ / growth_share) return waiter.next;
  }
  return forever;
}

std::uint64_t Backlogs::most_negligible() const {
  std::vector<Waiter> by_size = waiters_;
  std::ranges::sort(by_size, {}, &Waiter::bytes);
  std::uint64_t together = 0;
  for (const Waiter& waiter : by_size) {
    together += waiter.bytes;
    if (together > stored_ / backlog_share) return waiter.bytes - 1;
  }
  return together;
}

std::vector<Time> Backlogs::needs() const {
  const order::State& state = parts_.state;
  std::vector needs(state.members.size(), Time::min());
  const Time latest = start_of_growth();
  const std::uint64_t negligible = most_negligible();
  std::vector<std::uint32_t> unexplored;
  for (const Waiter& waiter : std::views::reverse(waiters_)) {
    if (waiter.bytes > negligible) unexplored.push_back(waiter.federate);
    while (!unexplored.empty()) {
      const std::uint32_t federate = unexplored.back();
      unexplored.pop_back();
      if (federate == none || needs[federate] != Time::min()) continue;
      needs[federate] = std::min(waiter.next, latest);
      for (const order::Input& input : state.members[federate].inputs)
        unexplored.push_back(state.channels[input.channel].writer);
    }
  }
  return needs;
}

}  // namespace tw::shard

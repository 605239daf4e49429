#include <fmt/core.h>

#include <set>
#include <thread>

#include "client/session_publisher.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

/// A first tag that is further ahead than this follows from a promise, and is not waited for.
constexpr Duration longest_sign_on = 1s;

}  // namespace

ShardId shard_of_pool(const std::vector<protocol::ShardEntry>& shards, const std::string& pool) {
  std::string_view example;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    if (std::ranges::count(shards[shard].pools, pool) > 0) return shard;
    if (!shards[shard].pools.empty()) example = shards[shard].pools.front();
  }
  throw ClientError(
      fmt::format("there is no pool \"{}\"{}{}", pool, example.empty() ? "" : "; one is ", example));
}

Tag SessionPublisher::sign_on(std::span<const RawPort> ports) {
  std::uint64_t last = 0;
  together([&] {
    for (const RawPort& port : ports) last = send_sign(port, Sign::on);
  });
  wait_saved(last);
  Tag first;
  for (const Tag tag : progress(ports)) first = std::max(first, tag);
  await_clock(first);
  return first;
}

Seat SessionPublisher::take_seat(const std::string& pool, const std::string& holder) {
  std::size_t changes = 0;
  SessionLane& lane = *hub_->run([&] {
    const std::scoped_lock held(mutex_);
    go_home();
    changes = former_lanes_.size();
    SessionLane* const found = &lane_of(shard_of_pool(hub_->topology().shards, pool));
    list_lanes();
    return found;
  });
  std::unique_lock one_at_a_time(asking_);
  std::unique_lock lock = enter();
  await_answers(lock);
  // The question would overtake a sign-off that has yet to be sent.
  wait(lock, [&, last = numbered_] { return lane.unsaved() <= last || lane.failure ? &lane : nullptr; });
  Time* const given_up =
      replays_ ? &given_up_.try_emplace({pool, holder}, Time::min()).first->second : nullptr;
  Time& given = given_.try_emplace({pool, holder}, Time::min()).first->second;
  lane.question = protocol::TakeSeat{pool, holder, replays_ ? std::optional{*given_up} : std::nullopt, given};
  post_pump(lane);
  await_answers(lock);
  if (former_lanes_.size() != changes) throw Unavailable("the federation has just changed");
  const protocol::SeatTaken answer = lane.seat;
  if (answer.is_full) throw PoolFull(answer.refusal);
  if (!answer.seat) throw ClientError(answer.refusal);
  given = answer.seat->since.time;
  for (const std::string& member : answer.seat->members)
    tenures_[member] = {answer.seat->since.time, given_up};
  lock.unlock();
  one_at_a_time.unlock();
  await_clock(answer.seat->first_tag);
  return *answer.seat;
}

std::vector<PortRange> SessionPublisher::ranges_of(std::span<const RawPort> ports) {
  hub_->require_home();
  const std::scoped_lock one_at_a_time(asking_);
  std::unique_lock lock = enter();
  // A question that timed out is still under way, and its answer must not be taken for this one's.
  await_answers(lock);
  for (std::optional<std::size_t> changes;
       std::exchange(changes, former_lanes_.size()) != former_lanes_.size();) {
    std::map<SessionLane*, std::set<std::uint32_t>> wanted;
    for (const RawPort& port : ports) wanted[route_of(port).lane].insert(route_of(port).federate);
    for (const auto& [lane, federates] : wanted) {
      lane->question = protocol::GetProgress{.federates = {federates.begin(), federates.end()}};
      post_pump(*lane);
    }
    await_answers(lock);
  }
  std::vector<PortRange> ranges;
  for (const RawPort& port : ports) ranges.push_back(route_of(port).lane->answer.at(route_of(port).federate));
  return ranges;
}

void SessionPublisher::save_queues(const std::vector<history::BrokerQueue>& queues) {
  const std::scoped_lock one_at_a_time(asking_);
  std::unique_lock lock = enter();
  await_answers(lock);
  if (only_shard_) {
    home_->question = protocol::GetProgress{.queues = protocol::for_client(queues)};
    post_pump(*home_);
    await_answers(lock);
  }
  if (!only_shard_) throw ClientError(outdated_client);
}

std::vector<Tag> SessionPublisher::progress(std::span<const RawPort> ports) {
  return ask_about(ports, &PortRange::first);
}

std::vector<Time> SessionPublisher::latest(std::span<const RawPort> ports) {
  return ask_about(ports, &PortRange::latest);
}

void SessionPublisher::await_clock(Tag first) const {
  if (const Duration ahead = first.time - hub_->clock().now(); ahead <= longest_sign_on)
    std::this_thread::sleep_for(ahead);
}

template <class End>
std::vector<End> SessionPublisher::ask_about(std::span<const RawPort> ports, End PortRange::*end) {
  std::vector<End> ends;
  std::ranges::transform(ranges_of(ports), std::back_inserter(ends), end);
  return ends;
}

void SessionPublisher::await_answers(std::unique_lock<std::mutex>& lock) {
  wait_for_lanes(lock, [](const SessionLane& lane) { return lane.question.has_value(); });
}

template <class Question>
const Question* SessionPublisher::take_question(SessionLane& lane) {
  const auto* asked =
      std::exchange(lane.asked, false) ? std::get_if<Question>(&lane.question.value()) : nullptr;
  if (asked == nullptr) throw DecodeError("an answer came that was not asked for");
  return asked;
}

void SessionPublisher::on_seat(SessionLane& lane, const protocol::SeatTaken& told) {
  take_question<protocol::TakeSeat>(lane);
  lane.seat = told;
  lane.question.reset();
}

void SessionPublisher::on_progress(SessionLane& lane, const protocol::PortProgress& told) {
  const auto* asked = take_question<protocol::GetProgress>(lane);
  if (told.tags.size() != asked->federates.size() || told.latest.size() != told.tags.size() ||
      told.dicts.size() != told.tags.size() || told.known_ids.size() != told.tags.size() ||
      told.jumped.size() != told.tags.size())
    throw DecodeError("progress came that was not asked for");
  for (std::size_t i = 0; i < told.tags.size(); ++i)
    lane.answer[asked->federates[i]] = {told.tags[i], told.latest[i], told.dicts[i], told.known_ids[i],
                                        protocol::as_stored(told.jumped[i], asked->federates[i])};
  lane.question.reset();
}

}  // namespace tw::client

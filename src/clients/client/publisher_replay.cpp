#include <fmt/core.h>

#include "client/session_publisher.hpp"

namespace tw::client {
namespace {

/// New messages wait outside the window for the rest of a replay, which may never come.
constexpr std::size_t most_held_bytes = std::size_t{256} << 20U;

}  // namespace

std::vector<history::BrokerQueue> SessionPublisher::earlier_queues() {
  hear_all_lanes();
  const std::unique_lock lock = enter();
  return earlier_queues_;
}

std::optional<history::Bookmark> SessionPublisher::bookmark_on(const RawPort& port) {
  return count_earlier(port).bookmark;
}

std::uint64_t SessionPublisher::saved_earlier(const RawPort& port) {
  const history::PortCount count = count_earlier(port);
  if (port.client_tags && count.unsorted() > 0) {
    post([this, name = port.name] {
      hub_->report(
          fmt::format("what session \"{}\" saved on {} under version 0.1 counts as messages, with any "
                      "`advance` among it",
                      session_, name));
    });
  }
  return count.items - count.declarations;
}

history::PortCount SessionPublisher::all_saved_earlier() {
  hear_all_lanes();
  std::unique_lock lock = enter();
  wait(lock, [&] { return home_->outbox.ever_opened() ? nullptr : home_; });
  return home_->outbox.all_saved_earlier();
}

bool SessionPublisher::used_earlier(const RawPort& port) { return count_earlier(port).items > 0; }

bool SessionPublisher::replay_confirmed() const {
  const std::unique_lock lock = enter();
  if (replays_ && home_shard_ && home_ == nullptr) return false;
  return !replays_ || std::ranges::all_of(lanes_, [](const auto& lane) {
    return !is_unheard(lane.second) && lane.second.outbox.replay_confirmed();
  });
}

void SessionPublisher::hear_all_lanes() {
  std::unique_lock lock = enter();
  if (home_shard_ && home_ == nullptr) {
    lock.unlock();
    hub_->run([&] {
      const std::scoped_lock held(mutex_);
      go_home();
    });
    lock.lock();
  }
  wait_for_lanes(lock, [&](const SessionLane& lane) { return is_unheard(lane) && !failure_; });
}

history::PortCount SessionPublisher::count_earlier(const RawPort& port) {
  std::unique_lock lock = enter();
  wait(lock, [&] { return route_of(port).lane->outbox.ever_opened() ? nullptr : route_of(port).lane; });
  return route_of(port).lane->outbox.saved_earlier(route_of(port).federate);
}

bool SessionPublisher::is_unheard(const SessionLane& lane) {
  return lane.inherited && !lane.outbox.ever_opened();
}

bool SessionPublisher::holds_news() const {
  return replays_ && std::ranges::any_of(lanes_, [](const auto& each) {
           const Outbox& outbox = each.second.outbox;
           return is_unheard(each.second) || outbox.awaits_replay() || outbox.holds_moved() ||
                  outbox.differing_port();
         });
}

bool SessionPublisher::awaits_replay() const {
  return std::ranges::any_of(lanes_, [](const auto& each) { return each.second.outbox.awaits_replay(); });
}

std::string SessionPublisher::name_of(const SessionLane& lane, std::uint32_t federate) const {
  const auto is_it = [&](const Route& each) { return each.lane == &lane && each.federate == federate; };
  const auto route = std::ranges::find_if(routes_, is_it);
  return route == routes_.end() ? "another port" : route->name;
}

std::string SessionPublisher::shortfall() {
  const SessionLane* const lane =
      find_lane([](const SessionLane& each) { return each.outbox.awaits_replay(); });
  const Outbox::Doubt port = lane->outbox.short_port();
  return fmt::format("has saved {} messages and declarations of progress for {}, and only {} have come again",
                     lane->outbox.saved_earlier(port.federate).items, name_of(*lane, port.federate),
                     port.passed);
}

void SessionPublisher::break_replay(const std::string& cause) {
  replaying_ = false;
  break_session(lanes_.begin()->second, cause + ". New input needs a session of another name");
}

void SessionPublisher::check_replay(SessionLane& lane) {
  const std::optional<std::uint32_t> federate = lane.outbox.differing_port();
  if (!federate || lane.broken) return;
  const bool compared = lane.outbox.can_compare(*federate);
  break_replay(
      fmt::format("the messages for {} {} the {} that it has saved{}, so they do not count as saved",
                  name_of(lane, *federate), compared ? "differ from" : "cannot be compared with",
                  lane.outbox.saved_earlier(*federate).items,
                  compared ? "" : " (their publisher did not set `replays`, or skipped a refused one)"));
}

void SessionPublisher::check_turns() {
  history::PortCount all;
  for (const auto& [shard, lane] : lanes_) {
    if (lane.outbox.all_saved_earlier().items > 0) all.add(lane.outbox.all_saved_earlier());
  }
  const bool gapless = all.digest && all.digest->numbers == protocol::numbers_through(all.items);
  const bool has_news = find_lane([](const SessionLane& lane) { return lane.outbox.has_news(); }) != nullptr;
  if (SessionLane* const moved =
          find_lane([](const SessionLane& lane) { return lane.outbox.holds_moved(); })) {
    if (gapless) {
      moved->outbox.refuse_moved();
      return break_replay(
          fmt::format("the messages for {} come in another order than the saved ones, among "
                      "those for other ports, so they do not count as saved",
                      name_of(*moved, moved->outbox.differing_port().value())));
    }
    if (has_news && find_lane([](const SessionLane& lane) { return !lane.outbox.ever_opened(); }) == nullptr)
      accept_moved();
  }
  const auto holds_too_much = [&](const SessionLane& lane) {
    return lane.outbox.bytes() > std::max(most_held_bytes, 2 * options_.window_bytes);
  };
  if (has_news && awaits_replay() && (gapless || find_lane(holds_too_much) != nullptr))
    return break_replay(
        fmt::format("it {} before others, so the input differs or is in another order", shortfall()));
  if (holds_news()) return;
  replaying_ = false;
  for (auto& [shard, lane] : lanes_) post_pump(lane);
}

bool SessionPublisher::accept_moved() {
  bool any = false;
  for (auto& [shard, lane] : lanes_) any = (!lane.broken && lane.outbox.accept_moved()) || any;
  if (!any) return false;
  for (auto& [shard, lane] : lanes_) post_pump(lane);
  return true;
}

}  // namespace tw::client

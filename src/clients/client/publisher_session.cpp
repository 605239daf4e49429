#include <fmt/core.h>

#include "base/overloaded.hpp"
#include "client/session_publisher.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration after_temporary_refusal = 100ms;

}  // namespace

void SessionPublisher::close_session() {
  hear_all_lanes();
  flush();
  hub_->run([&] {
    const std::scoped_lock held(mutex_);
    means_to_close_ = true;
    if (!all_listed_ && !closing_) visit_unlisted_shards();
  });
  std::unique_lock lock = enter();
  do {
    // What an earlier format or generation saved has no birth until it is opened, and would outlive a closing
    // that broke off.
    if (!closing_) wait_for_lanes(lock, [](const SessionLane& lane) { return !lane.outbox.ever_opened(); });
    begin_closing();
    wait_for_lanes(lock, [this](const SessionLane& lane) { return closing_ && !lane.closed; });
  } while (!closing_);  // A change has carried the session on.
}

bool SessionPublisher::needs_home(const SessionLane& lane) {
  return !lane.listed || (lane.outbox.ever_opened() && !lane.vouched);
}

void SessionPublisher::begin_closing() {
  if (std::exchange(closing_, true)) return;
  if (!failure_) failure_ = std::make_exception_ptr(ClientError("the session is closed"));
  post([this] {
    const std::scoped_lock lock(mutex_);
    for (auto& [shard, lane] : lanes_) ask_to_close(lane);
  });
}

void SessionPublisher::go_home() {
  if (!home_shard_ || home_ != nullptr) return;
  home_ = &lane_of(*home_shard_);
  home_->listed = home_->vouched = home_->inherited = true;
}

void SessionPublisher::visit_unlisted_shards() {
  if (!failure_) failure_ = std::make_exception_ptr(ClientError("the session is being closed"));
  const std::vector<protocol::ShardEntry>& shards = hub_->topology().shards;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    if (!shards[shard].has_ingress || lanes_.contains(shard)) continue;
    SessionLane& lane = lane_of(shard);
    lane.listed = lane.vouched = true;
  }
}

SessionLane& SessionPublisher::lane_of(ShardId shard) {
  const auto [position, added] =
      lanes_.try_emplace(shard, replays_, options_.on_refused != nullptr, options_.on_saved != nullptr);
  SessionLane& lane = position->second;
  if (!added) return lane;
  lane.listed = lane.vouched = !home_shard_;
  lane.link = hub_->link_to(shard, {.connected =
                                        [this, &lane](const protocol::Leadership& status) {
                                          const std::scoped_lock lock(mutex_);
                                          greet(lane);
                                          resend(lane, status.term);
                                        },
                                    .reply = [this, &lane](protocol::Reply& reply) { on_reply(lane, reply); },
                                    .lost = [&lane] { lane.open = lane.asked = lane.close_asked = false; },
                                    .is_idle = [this, &lane] { return awaits_nothing(lane); }});
  return lane;
}

bool SessionPublisher::awaits_nothing(const SessionLane& lane) const {
  const std::scoped_lock lock(mutex_);
  return lane.open && !lane.outbox.oldest() && !lane.question && awaiting_home_.empty() && !closing_;
}

void SessionPublisher::greet(SessionLane& lane) {
  if (lane.broken || lane.closed || !lane.listed) return;
  if (&lane == home_ && epoch_.value() == 0) {
    epoch_.asked(boot_time());
    return lane.link->send(protocol::GetEpoch{session_});
  }
  const bool resumes = lane.outbox.ever_opened() || (&lane == home_ && was_carried_);
  lane.link->send(protocol::OpenSession{session_, holder_, resumes, epoch_.value(),
                                        &lane == home_ ? 0 : birth_, lane.outbox.unsaved(),
                                        protocol::own_version()});
}

void SessionPublisher::resend(SessionLane& lane, Term term) const {
  if (!options_.session.empty() || failure_) return;
  std::optional<protocol::Publish> unsaved = lane.outbox.take_for_resend(boot_time());
  if (!unsaved) return;
  unsaved->sent_at = time_for_frames();
  lane.link->send(protocol::Resend{term, std::move(*unsaved)});
}

void SessionPublisher::list_lanes() {
  protocol::ListShards wanted;
  std::vector<SessionLane*> opened;
  for (auto& [shard, lane] : lanes_) {
    if (!needs_home(lane) || lane.broken) continue;
    if (home_->broken || home_->closed) {
      lane.broken = true;
      fail(lane, home_->broken ? home_->failure : failure_);
    } else {
      wanted.shards.push_back(shard);
      if (lane.listed) opened.push_back(&lane);
    }
  }
  if (wanted.shards.empty() || !home_->open) return;
  awaiting_home_.push_back(std::move(opened));
  home_->link->send(wanted);
}

void SessionPublisher::on_home_answered(const protocol::ShardsListed& listed) {
  if (awaiting_home_.empty()) throw DecodeError("shards were listed that were not asked for");
  for (SessionLane* const lane : awaiting_home_.front()) {
    lane->vouched = true;
    post_pump(*lane);
  }
  awaiting_home_.pop_front();
  on_listed(listed.shards, false);
}

void SessionPublisher::on_listed(const std::vector<ShardId>& shards, bool inherited) {
  for (const ShardId shard : shards) {
    if (shard >= hub_->topology().shards.size())
      throw DecodeError("a session lists a shard that there is not");
    SessionLane& lane = lane_of(shard);
    lane.inherited = lane.inherited || inherited;
    if (std::exchange(lane.listed, true)) continue;
    ++lane.progress;
    greet(lane);
  }
}

void SessionPublisher::ask_to_close(SessionLane& lane) {
  const bool its_turn = home_ == nullptr || &lane == home_ || home_->closed;
  if (its_turn && lane.open && !std::exchange(lane.close_asked, true))
    lane.link->send(protocol::CloseSession{});
}

void SessionPublisher::on_reply(SessionLane& lane, const protocol::Reply& reply) {
  if (const auto* refused = std::get_if<protocol::Refused>(&reply)) {
    on_refused(lane, *refused);
  } else if (const auto* all = std::get_if<protocol::Refusals>(&reply);
             all != nullptr && options_.on_refused) {
    lane.link->reconnect({});
    for (const protocol::Refused& each : all->items) give_up_item(lane, each);
  } else {
    const std::scoped_lock lock(mutex_);
    std::visit(Overloaded{[&](const protocol::SessionOpened& opened) { on_opened(lane, opened); },
                          [&](const protocol::Epoch& told) {
                            epoch_.hear(told, boot_time());
                            greet(lane);
                          },
                          [&](const protocol::ShardsListed& listed) { on_home_answered(listed); },
                          [&](const protocol::Saved& saved) {
                            left_out_.expired += saved.expired;
                            left_out_.repeated += saved.repeated;
                            lane.outbox.saved(saved.through);
                            tell_clock(lane);
                          },
                          [&](const protocol::PortProgress& told) { on_progress(lane, told); },
                          [&](const protocol::SeatTaken& told) { on_seat(lane, told); },
                          [&](const protocol::SessionClosed&) { on_closed(lane); }, [](const auto&) {}},
               reply);
  }
  pump(lane, true);
}

void SessionPublisher::on_closed(SessionLane& lane) {
  lane.closed = true;
  if (!closing_)
    return break_session(lane, "the shard no longer has it: it was closed, or a disk was rolled back");
  for (auto& [shard, other] : lanes_) ask_to_close(other);
}

void SessionPublisher::tell_clock(SessionLane& lane) {
  if (lane.told_clock && steady_now() < lane.look_at_clock_at) return;
  lane.look_at_clock_at = instant_in(std::chrono::seconds{1});
  const ClockCheck check = hub_->clock().check();
  if (lane.told_clock &&
      abs(check.ahead - *lane.told_clock) <= later_by(check.doubt, std::chrono::milliseconds{1}))
    return;
  lane.told_clock = check.ahead;
  lane.link->send(protocol::TellClock{check.ahead});
}

void SessionPublisher::on_opened(SessionLane& lane, const protocol::SessionOpened& opened) {
  lane.open = true;
  if (closing_) return ask_to_close(lane);
  lane.told_clock.reset();
  tell_clock(lane);
  const bool first = !lane.outbox.ever_opened();
  if (&lane == home_) {
    birth_ = opened.birth;
    all_listed_ = opened.all_listed;
    awaiting_home_.clear();
    if (first) earlier_queues_ = protocol::as_stored(opened.queues);
    if (!only_shard_) on_listed(opened.shards, first);
    list_lanes();
  }
  try {
    lane.outbox.opened(opened.saved, protocol::as_stored(opened.ports));
  } catch (const ClientError& error) {
    return break_session(lane, error.what());
  }
  if (first && !lane.vouched) list_lanes();
  if (!first || !replays_ || lane.broken) return;
  replaying_ = true;
  for (auto& [shard, other] : lanes_) ++other.progress;
  check_replay(lane);
  if (replaying_) check_turns();
}

// Hanging up also discards the refusals of the frames that were under way behind this one.
void SessionPublisher::on_refused(SessionLane& lane, const protocol::Refused& refused) {
  if (const std::scoped_lock held(mutex_); refused.reason == outdated_client && begin_to_cross()) return;
  lane.link->reconnect(refused.temporary ? after_temporary_refusal : Duration{});
  if (!refused.temporary) return give_up_item(lane, refused);
  std::unique_lock lock(mutex_);
  lane.temporary_refusal = refused.reason;
  lock.unlock();
  hub_->report(refused.reason);
}

void SessionPublisher::give_up_item(SessionLane& lane, const protocol::Refused& refused) {
  std::unique_lock lock(mutex_);
  const std::optional<std::uint64_t> number = lane.outbox.number_at(refused.number);
  if (!number || *number == last_skipped_) return break_session(lane, refused.reason);
  const MessageRefused error(*number, refused.reason);
  if (options_.on_refused) {
    lane.outbox.skip(refused.number);
    last_skipped_ = *number;
    lock.unlock();
    return options_.on_refused(error);
  }
  lane.outbox.truncate(refused.number);
  lane.refused = *number;
  fail(lane, std::make_exception_ptr(error));
}

void SessionPublisher::break_session(SessionLane& lane, const std::string& cause) {
  lane.broken = true;
  fail(lane, std::make_exception_ptr(ClientError(fmt::format("session \"{}\": {}", session_, cause))));
  // The others may be waiting to be listed, or to hear what this one has saved.
  for (auto& [shard, other] : lanes_) {
    if (other.broken || !((&lane == home_ && (closing_ || !other.vouched)) || holds_news())) continue;
    other.broken = true;
    fail(other, lane.failure);
  }
  changed_.notify_all();
}

void SessionPublisher::fail(SessionLane& lane, const std::exception_ptr& failure) {
  lane.failure = failure;
  ++lane.progress;
  const auto is_earlier = [&](const SessionLane& other) {
    return other.failure == failure_ && other.refused > lane.refused;
  };
  if (!failure_ || (lane.refused != no_number && find_lane(is_earlier) != nullptr)) failure_ = failure;
}

}  // namespace tw::client

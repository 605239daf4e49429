#include "client/leader_link.hpp"

#include <fmt/core.h>

#include <bit>

#include "base/random.hpp"
#include "protocol/client_frames.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

/// After this much silence a socket is replaced, since TCP's own retries back off for minutes.
constexpr Duration stuck_leader = 10s;
constexpr Duration stuck_probe = 2s;
/// A search that lasts longer is an outage and not a failover, and any deposed leader has stepped down.
constexpr Duration long_search = 1s;
constexpr Duration slow_retry = 100ms;
/// By then TCP has resent once in vain.
constexpr Duration dead_line = 500ms;
constexpr Duration redial = 150ms;
/// A node that many clients call at once is slow to take them, and going round it would only add to that.
constexpr Duration first_handshake = 1s;
/// What a host that is well may add to any wait.
constexpr Duration jitter = 1ms;
/// A busy link needs no ping but for the clock.
constexpr Duration between_clock_samples = 250ms;

/// No more than `slack` after `time`, and likely to be shared with a client's other links.
Instant on_grid(Instant time, Duration slack) {
  const Duration step{std::bit_floor(static_cast<std::uint64_t>(std::max(slack, Duration{1}).count()))};
  return time + (step - time.time_since_epoch() % step);
}

}  // namespace

LeaderLink::LeaderLink(boost::asio::io_context& io, const Topology& topology, ShardId shard, Options options,
                       Handlers handlers)
    : io_(io),
      topology_(topology),
      shard_(shard),
      options_(options),
      handlers_(std::move(handlers)),
      swift_(options.pings && topology.shards.at(shard).realtime && topology.shards[shard].copies.size() > 1),
      seek_at_(instant_in(std::max(options.patience, first_handshake))),
      alarm_(io, [this] { tick(); }) {
  for (const NodeId node : topology.copies_of(shard)) copies_.push_back({.node = node});
  ask(0);
  alarm_.set(std::min(slow_retry, options_.patience / 5));
}

void LeaderLink::send(const protocol::Request& request) {
  if (!leader_) return;
  leader()->send(request);
  if (!options_.pings && !owing_since_) owing_since_ = steady_now();
}

void LeaderLink::reconnect(Duration wait) {
  if (leader_) drop(*leader_, "");
  hang_up_on_others();
  seek_at_ = instant_in(wait + options_.patience);
  alarm_.set(wait);
}

Duration LeaderLink::leader_silence() const {
  if (options_.pings) return leader()->silence();
  return owing_since_ ? steady_now() - *owing_since_ : Duration{};
}

bool LeaderLink::searching() const { return !leader_ || leader_silence() > options_.patience; }

std::string LeaderLink::trouble() const {
  if (!searching())
    return fmt::format("shard {} on {} is slow", shard_, topology_.nodes[copies_[*leader_].node].name);
  std::string text;
  for (const Copy& copy : copies_) {
    const bool silent = copy.state.empty() || (copy.connection && copy.connection->silence() > long_search);
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", topology_.nodes[copy.node].name,
                        silent ? "no answer" : copy.state);
  }
  return fmt::format("shard {} has no leader within reach ({})", shard_, text);
}

void LeaderLink::follow_moves() {
  const std::vector<NodeId>& nodes = topology_.copies_of(shard_);
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    if (std::exchange(copies_[copy].node, nodes[copy]) != nodes[copy]) drop(copy, "");
  }
  searching() && steady_now() - content_at_ > long_search ? search_.go_on() : search_.end();
}

void LeaderLink::tick() {
  follow_moves();
  if (topology_.outdated && !std::exchange(told_outdated_, true)) {
    protocol::Reply refusal = protocol::Refused{.reason = outdated_client};
    handlers_.reply(refusal);
  }
  if (leader_ && leader_silence() > stuck_leader + options_.patience) drop(*leader_, "");
  const Duration look_again = options_.pings ? watch_leader() : forever;
  Duration wait = std::min(slow_retry, options_.patience / 5);
  if (searching()) {
    search();
    if (steady_now() - content_at_ > long_search) {
      wait = slow_retry;
      if (handlers_.troubled) handlers_.troubled(trouble());
    }
  } else {
    content_at_ = steady_now();
    if (swift_ || by_detour_) keep_others();
    // A busy leader falls silent again and again, and a handshake each time would make the nodes busier.
    if (content_at_ - searched_at_ > long_search) hang_up_on_others();
    // On a grid, so that all of a client's links wake its thread together.
    const Duration period = std::clamp<Duration>(options_.patience / 3, 1ms, between_clock_samples);
    wait = period - content_at_.time_since_epoch() % period;
  }
  alarm_.set(std::min(wait, look_again));
}

Duration LeaderLink::quiet_allowed() const {
  const Duration most = options_.patience / 2;
  return swift_ ? std::min(most, between_frames_.get() * 5 / 4 + jitter) : most;
}

Duration LeaderLink::answer_allowed() const {
  const Duration most = options_.patience / 2;
  return swift_ ? std::min(most, 2 * for_answer_.get() + jitter) : most;
}

Duration LeaderLink::watch_leader() {
  const Instant now = steady_now();
  if (offer_ && now >= offer_->take_at) {
    // The answer to a question of the link's own would pass for the leader's.
    if (copies_[offer_->copy].asked) return jitter;
    copies_[offer_->copy].connection->send(protocol::Request{protocol::TakeDetour{}});
    follow(offer_->copy, {.term = offer_->term, .serving = true}, true);
  }
  Instant next = Instant::max();
  if (leader_) {
    const Duration quiet_left = quiet_allowed() - leader()->silence();
    if (quiet_left <= 0s || now >= clock_due_) ask(*leader_);
    if (quiet_left <= 0s && seek_at_ == Instant::max()) seek_at_ = now + answer_allowed();
    // The usual ticks are enough for an idle link.
    if (quiet_left > 0s && quiet_allowed() < options_.patience / 2)
      next = on_grid(now + quiet_left, quiet_allowed() / 3);
  }
  if (now >= seek_at_) seek_through_others();
  next = std::min({next, seek_at_, offer_ ? offer_->take_at : next});
  return next == Instant::max() ? forever : next - now;
}

void LeaderLink::seek_through_others() {
  const bool outage = steady_now() - content_at_ > long_search;
  seek_at_ = instant_in(outage ? slow_retry : std::min(slow_retry, options_.patience / 5));
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    // One that has not answered is not sent more.
    if (copy != leader_ && copies_[copy].connection && !copies_[copy].asked)
      copies_[copy].connection->send(protocol::Request{protocol::FindLeader{}});
  }
}

void LeaderLink::search() {
  searched_at_ = steady_now();
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    keep_spare(copy);
    if (copy == leader_) continue;
    if (copies_[copy].connection && copies_[copy].connection->silence() > stuck_probe) drop(copy, "");
    if (!offer_ || offer_->copy != copy) ask(copy);
  }
}

void LeaderLink::keep_others() {
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    Copy& other = copies_[copy];
    if (copy == leader_) continue;
    if (other.connection) {
      if (other.connection->silence() > stuck_probe / 2) ask(copy);
      if (other.connection->silence() > stuck_probe) drop(copy, "");
    } else if (steady_now() >= other.redial_at) {
      // Spread out, since all of a dead node's clients are doing the same.
      other.redial_after = std::clamp(2 * other.redial_after, redial, long_search);
      other.redial_at =
          instant_in(other.redial_after / 2 + Duration{random_number() % other.redial_after.count()});
      ask(copy);
    }
  }
}

protocol::Request LeaderLink::question(bool first) const {
  return protocol::GetStatus{.brief = options_.pings, .watching = first && options_.pings};
}

std::unique_ptr<Connection> LeaderLink::dial(std::size_t copy) {
  const auto self = std::make_shared<const Connection*>();
  const auto is_spare = [this, copy, self] { return copies_[copy].spare.get() == *self; };
  const auto on_frame = [this, copy, is_spare](ByteView frame) {
    Copy& target = copies_[copy];
    const bool takes_over = is_spare();
    std::unique_ptr<Connection> spare = std::move(target.spare);
    if (takes_over) {
      drop(copy, "");
      target.connection = std::move(spare);
      target.asked = true;
    }
    this->on_frame(copy, frame);
  };
  const auto on_closed = [this, copy, is_spare](const std::string& cause) {
    if (is_spare()) return copies_[copy].spare.reset();
    drop(copy, cause);
  };
  auto connection = std::make_unique<Connection>(io_, topology_.address_of(copies_[copy].node),
                                                 protocol::ShardPurpose{shard_}, topology_.credentials,
                                                 &topology_, Connection::Handlers{on_frame, on_closed});
  *self = connection.get();
  return connection;
}

void LeaderLink::keep_spare(std::size_t copy) {
  Copy& target = copies_[copy];
  if (!target.connection || !target.asked ||
      target.connection->dead_air() < (target.connection->reached() ? dead_line : redial))
    return;
  if (target.spare && target.spare->silence() < (target.spare->reached() ? stuck_probe : redial)) return;
  target.spare = dial(copy);
  target.spare->send(question(true));
}

void LeaderLink::ask(std::size_t copy) {
  Copy& target = copies_[copy];
  const bool first = !target.connection;
  if (first) {
    target.asked = false;
    target.connection = dial(copy);
  }
  if (std::exchange(target.asked, true)) return;
  target.asked_at = boot_time();
  target.connection->send(question(first));
}

void LeaderLink::on_frame(std::size_t copy, ByteView frame) {
  if (copy == leader_) {
    const Instant now = steady_now();
    between_frames_.add(now - std::exchange(heard_at_, now), now);
    seek_at_ = Instant::max();
    offer_.reset();
  }
  if (handlers_.messages && copy == leader_ && !frame.empty() && frame.front() == protocol::messages_kind)
    return handlers_.messages(frame);
  auto reply = from_bytes<protocol::Reply>(frame);
  const auto* status = std::get_if<protocol::ShardStatus>(&reply);
  if (std::holds_alternative<protocol::NotLeader>(reply)) {
    if (copy == leader_) alarm_.set({});
    drop(copy, "not the leader");
  } else if (const auto* leading = std::get_if<protocol::Leading>(&reply)) {
    on_leading(copy, *leading);
  } else if (status != nullptr && (copies_[copy].asked || !status->serving)) {
    on_status(copy, *status);
  } else if (copy == leader_) {
    owing_since_.reset();
    handlers_.reply(reply);
  }
}

void LeaderLink::on_status(std::size_t copy, const protocol::ShardStatus& status) {
  copies_[copy].asked = false;
  copies_[copy].redial_after = {};
  if (topology_.learn(shard_, status.roster)) alarm_.set({});
  if (status.role == "moved") return drop(copy, "it has no copy");
  const std::string state = status.detail.empty() ? status.role : status.role + ", " + status.detail;
  if (copy == leader_) {
    if (!status.serving) return drop(copy, state);
    for_answer_.add(boot_time() - copies_[copy].asked_at, heard_at_);
    clock_due_ = instant_in(between_clock_samples);
    return tell_clock(copy, status);
  }
  copies_[copy].state = state;
  if (!status.serving || !is_better(status.term)) return;
  tell_clock(copy, status);
  follow(copy, status, false);
}

bool LeaderLink::is_better(Term term) const {
  if (leader_) return term > term_ || (term == term_ && by_detour_);
  return term >= term_ || steady_now() - content_at_ > long_search;
}

void LeaderLink::on_leading(std::size_t copy, protocol::Leading leading) {
  if (copy == leader_) {
    // This connection's requests still go to the leader before.
    if (by_detour_ && !leading.elsewhere) reconnect({});
  } else if (!leading.elsewhere) {
    // An answer that is under way will say the same, and must not be taken for a later one.
    if (!copies_[copy].asked && is_better(leading.term))
      follow(copy, {.term = leading.term, .serving = true}, false);
  } else if (seek_at_ != Instant::max() && leading.term >= term_ && !offer_) {
    // A leader that was only stalled answers the link and the copy at the same moment.
    offer_ = {copy, leading.term, instant_in(answer_allowed())};
    alarm_.set({});
  }
}

void LeaderLink::follow(std::size_t copy, const protocol::ShardStatus& status, bool by_detour) {
  if (leader_) drop(*leader_, "");
  leader_ = copy;
  by_detour_ = by_detour;
  offer_.reset();
  seek_at_ = Instant::max();
  term_ = status.term;
  copies_[copy].state.clear();
  heard_at_ = content_at_ = steady_now();
  hang_up_on_others();
  clock_due_ = {};  // That sample took as long as the handshake.
  handlers_.connected(status);
}

void LeaderLink::tell_clock(std::size_t copy, const protocol::ShardStatus& status) const {
  if (!handlers_.clock) return;
  // In the cluster's time, so that one node whose clock is off misleads nobody.
  const history::Offset offset = status.clock.bearing.offset;
  const bool measured = offset.bound != forever;
  handlers_.clock({.asked = copies_[copy].asked_at,
                   .heard = boot_time(),
                   .told = status.now + (measured ? offset.value : Duration{}),
                   .doubt = measured ? offset.bound : Duration{}});
}

void LeaderLink::drop(std::size_t copy, const std::string& state) {
  copies_[copy].connection.reset();
  copies_[copy].spare.reset();
  copies_[copy].state = state;
  if (offer_ && offer_->copy == copy) offer_.reset();
  if (copy != leader_) return;
  leader_.reset();
  by_detour_ = false;
  seek_at_ = instant_in(options_.patience);
  owing_since_.reset();
  if (handlers_.lost) handlers_.lost();
}

void LeaderLink::hang_up_on_others() {
  if (swift_ || by_detour_) return;
  offer_.reset();
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    if (copy == leader_) continue;
    copies_[copy].connection.reset();
    copies_[copy].spare.reset();
  }
}

}  // namespace tw::client

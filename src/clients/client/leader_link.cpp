#include "client/leader_link.hpp"

#include <fmt/core.h>

#include "client/handshake_pace.hpp"
#include "client/tunnels.hpp"
#include "protocol/seat_frames.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

/// After this much silence a socket is replaced, since TCP's own retries back off for minutes.
constexpr Duration stuck_leader = 10s;
/// A search that lasts longer is an outage and not a failover, and any deposed leader has stepped down.
constexpr Duration long_search = 1s;
/// Copies that have just started need about that long at most to choose a leader.
constexpr Duration time_to_elect = 2s;
constexpr Duration slow_retry = 100ms;
constexpr Duration retry_in_outage = 300ms;
/// Without a permit to search, a copy may be silent for this long before another is called.
constexpr Duration slow_answer = 3s;
constexpr Duration slowest_call = 8s;
/// A busy link needs no ping but for the clock.
constexpr Duration between_clock_samples = 250ms;
constexpr Duration first_review = 10ms;
constexpr Duration after_loss = 2ms;

bool is_read_in_place(ByteView frame) {
  return protocol::is_of_kind(frame, protocol::commands_kind) ||
         protocol::is_of_kind(frame, protocol::receipt_kind) ||
         protocol::is_of_kind(frame, protocol::messages_kind);
}

}  // namespace

LeaderLink::LeaderLink(boost::asio::io_context& io, const Topology& topology, ShardId shard, Options options,
                       Handlers handlers)
    : alarm_(io, [this] { tick(); }),
      options_(options),
      handlers_(std::move(handlers)),
      io_(io),
      topology_(topology),
      shard_(shard) {
  follow_nodes();
  if (options_.tunnels != nullptr) {
    watch_ = options_.tunnels->watch(shard);
    watch_->listen(this, std::bind_front(&LeaderLink::on_takeover, this));
  }
  const auto known = std::ranges::find(copies_, watch_ ? watch_->leader() : none, &Copy::node);
  ask(known == copies_.end() ? 0 : known - copies_.begin());
  alarm_.set(std::min(slow_retry, options_.patience / 5));
}

LeaderLink::~LeaderLink() {
  if (watch_) watch_->forget(this);
}

// Calls know their copy by its position, so none is ever taken out.
void LeaderLink::follow_nodes() {
  nodes_version_ = topology_.nodes_version;
  const protocol::ShardEntry& shard = topology_.shards.at(shard_);
  for (const std::vector<NodeId>& nodes : {shard.copies, shard.spares}) {
    for (const NodeId node : nodes) {
      if (std::ranges::count(copies_, node, &Copy::node) == 0)
        copies_.push_back({.node = node, .is_guess = true});
    }
  }
  for (const NodeId home : shard.copies) learn_of(home);
}

void LeaderLink::send(const protocol::Request& request) {
  if (!leader_) return;
  leader()->send(request);
  end_idleness();
  if (!options_.pings && !owing_since_) owing_since_ = steady_now();
}

void LeaderLink::flush() {
  if (leader()->outgoing().empty()) return;
  leader()->flush();
  end_idleness();
}

void LeaderLink::end_idleness() {
  if (std::exchange(is_idle_, false)) await_silence(idle_at_ = steady_now(), {});
}

Instant LeaderLink::clock_due() const {
  const bool may_leave_it = handlers_.is_idle && options_.tunnels != nullptr;
  return may_leave_it ? std::max(clock_due_, options_.tunnels->clock_kept_until) : clock_due_;
}

void LeaderLink::await_silence(Instant now, Duration silence) {
  content_at_ = now;
  const Duration limit = silence < options_.patience / 2 ? options_.patience / 2 : options_.patience;
  alarm_.set_for(is_idle_ ? review_at_ : std::min(review_at_, now + limit - silence + 1ms));
}

void LeaderLink::reconnect(Duration wait) {
  if (leader_) drop(*leader_, "");
  hang_up_on_others();
  alarm_.set(wait);
}

Duration LeaderLink::leader_silence() const {
  if (is_idle_) return {};
  if (options_.pings) return std::min<Duration>(leader()->silence(), steady_now() - idle_at_);
  return owing_since_ ? steady_now() - *owing_since_ : Duration{};
}

bool LeaderLink::searching() const { return !leader_ || leader_silence() > options_.patience; }

std::string LeaderLink::trouble() const {
  if (!searching())
    return fmt::format("shard {} on {} is slow", shard_, topology_.nodes[copies_[*leader_].node].name);
  std::string text;
  for (const Copy& copy : copies_) {
    if (copy.is_guess) continue;
    const bool silent = copy.state.empty() || (copy.connection && copy.connection->silence() > long_search);
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", topology_.nodes[copy.node].name,
                        silent ? "no answer" : copy.state);
  }
  return fmt::format("shard {} has no leader within reach ({})", shard_, text);
}

// It counts from when it is first seen, since this thread may itself have been held up.
void LeaderLink::note_silence() {
  if (!leader_) return;
  const Instant now = steady_now();
  const Instant seen = std::min(silent_since(), now - options_.patience);
  silent_since_ = searching() ? std::max(seen, now - leader_silence()) : Instant::max();
}

bool LeaderLink::can_wait(const Copy& copy) const {
  if (options_.tunnels == nullptr || options_.tunnels->is_ready(copy.node)) return false;
  if (advised_at_ > content_at_ && steady_now() - advised_at_ < time_to_elect) return copy.node != named_;
  return steady_now() - content_at_ < head_start && std::ranges::any_of(copies_, [this](const Copy& other) {
           return other.connection && other.state.empty() && other.asked &&
                  (term_ == 0 || !options_.tunnels->is_ready(other.node));
         });
}

bool LeaderLink::is_in_queue() const {
  return options_.tunnels != nullptr && std::ranges::any_of(copies_, [this](const Copy& copy) {
           return !copy.is_guess && copy.connection && copy.connection->reached() &&
                  !options_.tunnels->is_ready(copy.node);
         });
}

bool LeaderLink::has_young_call() const {
  return std::ranges::any_of(copies_, [this](const Copy& copy) {
    return copy.connection && copy.asked && copy.state.empty() &&
           boot_time() - copy.asked_at < options_.between_calls;
  });
}

bool LeaderLink::fetch_ahead(unsigned depth) const {
  if (depth == 0) {
    prefetch_between(this, &handlers_);
    prefetch_all(&handlers_.messages);
    prefetch_all(&handlers_.fetch_ahead);
    return true;
  }
  return handlers_.fetch_ahead && handlers_.fetch_ahead(depth - 1);
}

void LeaderLink::tick() {
  if (nodes_version_ != topology_.nodes_version) follow_nodes();
  if (topology_.outdated) {
    protocol::Reply refusal = protocol::Refused{.reason = outdated_client};
    if (!std::exchange(told_outdated_, true)) handlers_.reply(refusal);
    return;  // No node will take its calls again.
  }
  is_idle_ = leader_ && !copies_[*leader_].asked && (is_idle_ || (handlers_.is_idle && handlers_.is_idle()));
  note_silence();
  // On a slow line the pings wait behind a large message, and only TCP shows that it is getting through.
  const Duration too_long = stuck_leader + options_.patience;
  if (leader_ && leader_silence() > too_long && leader()->dead_air() > too_long) drop(*leader_, "");
  if (leader_ && options_.pings &&
      (leader_silence() >= options_.patience / 2 || steady_now() >= clock_due())) {
    ask(*leader_);
    end_idleness();
  }
  if (!searching()) {
    search_permit_ = call_permit_ = nullptr;
    const Instant now = steady_now();
    // A busy leader falls silent again and again, and a handshake each time would make the nodes busier.
    if (now - searched_at_ > long_search) hang_up_on_others();
    review_at_ = now + between_clock_samples;
    if (clock_due_ > now) review_at_ = std::min(review_at_, clock_due_);
    return await_silence(now, leader_silence());
  }
  searched_at_ = steady_now();
  const bool outage = steady_now() - content_at_ > long_search;
  const bool guesses =
      steady_now() - std::max(answered_at_, content_at_) > (is_in_queue() ? stuck_leader : long_search);
  if (options_.limits != nullptr) {
    if (HandshakePace::of(io_).recent_wait() > options_.patience) {
      search_permit_.reset();  // A search keeps two calls to each copy in the queue, and renews them.
    } else if (!search_permit_ && steady_now() >= options_.limits->slow_until) {
      search_permit_ = options_.limits->full_searches.take();
    }
    if (!search_permit_) return search_sparingly(guesses);
    call_permit_.reset();
  }
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    if (copies_[copy].is_guess && !guesses) {
      if (copies_[copy].connection && !copies_[copy].connection->reached()) drop(copy, "");
      continue;
    }
    keep_spare(copy);
    // If a whole fleet asked round whenever its leader or its own host was busy, they would be busier still.
    const bool would_tell = !outage && watch_ && watch_->covers(copies_[copy].node);
    if (copy == leader_ || would_tell || can_wait(copies_[copy])) continue;
    const Call* const probe = copies_[copy].connection.get();
    if (probe == nullptr && has_young_call()) continue;
    if (probe != nullptr && copies_[copy].limit.gives_up_on(*probe, probe->silence())) drop(copy, "");
    ask(copy);
  }
  alarm_.set(
      outage && watch_
          ? jittered(retry_in_outage)
          : std::min(slow_retry, std::max<Duration>(options_.patience, searched_at_ - content_at_) / 5));
  if (outage && options_.tunnels != nullptr) {
    options_.tunnels->note_outage(shard_);
    options_.tunnels->ask_for_nodes();
  }
  if (outage && handlers_.troubled) handlers_.troubled(trouble());
}

// Shards that are down may keep all the permits to search, so this too must find a leader in the end.
void LeaderLink::search_sparingly(bool guesses) {
  alarm_.set(slow_retry);
  const auto is_unanswered = [this](std::size_t copy) {
    return copy != leader_ && copies_[copy].connection && copies_[copy].asked;
  };
  const Duration queued = 2 * HandshakePace::of(io_).recent_wait();
  const auto is_in_vain = [&](std::size_t copy) {
    return is_unanswered(copy) && copies_[copy].connection->silence() > slowest_call + queued;
  };
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    const Call* const probe = copies_[copy].connection.get();
    if (copy != leader_ && probe != nullptr && probe->silence() > retry_in_outage) ask(copy);
  }
  if (call_permit_) {
    if (is_in_vain(last_dialled_)) drop(last_dialled_, "");
    if (!is_unanswered(last_dialled_)) call_permit_.reset();
    return;  // So that another link has the next turn.
  }
  // While others are answered late, so most likely will this be.
  const Duration wait = (steady_now() < options_.limits->slow_until ? slowest_call : slow_answer) + queued;
  if (leader_ && leader_silence() < wait) return;
  if (is_unanswered(last_dialled_) && copies_[last_dialled_].connection->silence() < wait) return;
  Permits::Permit permit = options_.limits->single_calls.take();
  for (std::size_t step = 1; permit && step <= copies_.size(); ++step) {
    const std::size_t copy = (last_dialled_ + step) % copies_.size();
    if (is_in_vain(copy)) drop(copy, "");
    if (copies_[copy].connection || (copies_[copy].is_guess && !guesses)) continue;
    call_permit_ = std::move(permit);
    return ask(copy);
  }
}

void LeaderLink::dial(std::size_t copy, bool as_spare) {
  last_dialled_ = copy;
  // With no more than this in them, the handlers need no memory of their own.
  const std::pair<std::uint32_t, std::uint32_t> which{copy, ++dialled_};
  const auto on_frame = [this, at = which.first, number = which.second](ByteView frame) {
    if (!may_have_spare_) return this->on_frame(at, frame);
    Copy& target = copies_[at];
    const bool takes_over = target.has_spare(number);
    std::unique_ptr<Call> spare = std::move(target.spare);
    may_have_spare_ = std::ranges::any_of(copies_, [](const Copy& each) { return each.spare != nullptr; });
    // A slow line stalls now and then, and changing over would begin a large message again.
    if (takes_over && at == leader_ && target.connection->dead_air() < dead_line) return;
    if (takes_over) {
      drop(at, "");
      target.connection = std::move(spare);
      target.asked = true;
    }
    this->on_frame(at, frame);
  };
  const auto on_closed = [this, which](const std::string& cause) {
    if (copies_[which.first].has_spare(which.second)) return copies_[which.first].spare.reset();
    drop(which.first, cause);
  };
  Copy& target = copies_[copy];
  if (as_spare) target.spare_number = dialled_;
  may_have_spare_ |= as_spare;
  const bool borrows = options_.borrowed != nullptr && options_.borrowed->is_ready(target.node);
  Tunnels* const tunnels = borrows ? options_.borrowed : options_.tunnels;
  (as_spare ? target.spare : target.connection) =
      tunnels != nullptr
          ? tunnels->call(target.node, shard_,
                          {on_frame, on_closed, [this](unsigned depth) { return fetch_ahead(depth); }},
                          options_.carrier, target.is_guess)
          : std::make_unique<Connection>(io_, topology_.address_of(target.node),
                                         protocol::ShardPurpose{shard_}, topology_.credentials, &topology_,
                                         Call::Handlers{on_frame, on_closed});
}

void LeaderLink::keep_spare(std::size_t copy) {
  Copy& target = copies_[copy];
  if (!target.connection || !target.asked ||
      target.connection->dead_air() < (target.connection->reached() ? dead_line : redial))
    return;
  if (const Call* const spare = target.spare.get()) {
    if (spare->reached() ? !target.limit.gives_up_on(*spare, spare->silence()) : spare->silence() < redial)
      return;
  }
  dial(copy, true);
  target.spare->send(protocol::Request{protocol::Ping{}});
}

void LeaderLink::ask(std::size_t copy) {
  Copy& target = copies_[copy];
  if (!target.connection) {
    target.asked = false;
    dial(copy);
  }
  if (std::exchange(target.asked, true)) return;
  target.asked_at = boot_time();
  const bool is_routine = copy == leader_ && leader_silence() < options_.patience / 2;
  target.connection->send_by(to_bytes(protocol::Request{protocol::Ping{}}),
                             is_routine ? forever : net::as_soon_as_may_be);
}

bool LeaderLink::is_late(std::size_t copy) const {
  if (copy == leader_) return searching();
  return copies_[copy].asked && boot_time() - copies_[copy].asked_at > options_.patience;
}

void LeaderLink::on_frame(std::size_t copy, ByteView frame) {
  if (options_.limits != nullptr && !search_permit_ && is_late(copy))
    options_.limits->slow_until = instant_in(slow_answer);
  if (copy == leader_) await_silence(steady_now(), {});
  if (handlers_.messages && copy == leader_ && is_read_in_place(frame)) return handlers_.messages(frame);
  auto reply = from_bytes<protocol::Reply>(frame);
  const auto* status = std::get_if<protocol::Leadership>(&reply);
  if (std::holds_alternative<protocol::NotLeader>(reply)) {
    drop(copy, "not the leader");
  } else if (status != nullptr && (copies_[copy].asked || !status->serving)) {
    on_status(copy, *status);
  } else if (copy == leader_) {
    owing_since_.reset();
    handlers_.reply(reply);
  }
}

void LeaderLink::on_status(std::size_t copy, const protocol::Leadership& status) {
  copies_[copy].asked = false;
  answered_at_ = steady_now();
  for (Copy& other : copies_) other.is_guess |= status.serving && topology_.nodes[other.node].retired;
  learn_of(copies_[copy].node);
  for (const NodeId holder : status.holders) learn_of(holder);
  if (copy == leader_) {
    if (!status.serving) return drop(copy, status.state);
    if (std::exchange(copies_[copy].is_taking_over, false)) return meet_leader(status);
    review_at_ = clock_due_ = instant_in(between_clock_samples);
    if (!handlers_.is_idle && options_.tunnels != nullptr)
      options_.tunnels->clock_kept_until = clock_due_ + between_clock_samples;
    watch_followers(status);
    return tell_clock(copy, status);
  }
  copies_[copy].state = status.serving ? "leader" : status.state;
  // A detour begins and ends within one term.
  const bool current =
      leader_ && !copies_[copy].passes_on && !copies_[*leader_].passes_on && !copies_[*leader_].is_taking_over
          ? status.term > term_
          : status.term >= term_ || steady_now() - content_at_ > long_search;
  if (!status.serving) {
    follow_advice(status.leader);
    return consider_detour(copy, status.leader);
  }
  if (current) turn_to(copy, status);
}

void LeaderLink::follow_advice(NodeId named_leader) {
  if (options_.tunnels == nullptr || leader_ || steady_now() - content_at_ <= long_search) return;
  named_ = named_leader;
  if (advised_at_ <= content_at_) advised_at_ = steady_now();
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    Copy& other = copies_[copy];
    if (other.node == named_ && !other.connection) ask(copy);
    if (other.connection && !other.connection->reached() && can_wait(other)) drop(copy, other.state);
  }
}

void LeaderLink::turn_to(std::size_t copy, const protocol::Leadership& status) {
  if (leader_) drop(*leader_, "");
  leader_ = copy;
  search_permit_ = call_permit_ = nullptr;
  silent_since_ = Instant::max();
  copies_[copy].state.clear();
  content_at_ = steady_now();
  hang_up_on_others();
  meet_leader(status);
  handlers_.connected(status);
}

void LeaderLink::meet_leader(const protocol::Leadership& status) {
  // A candidate may fail before any other copy has heard of its term.
  if (status.serving) {
    term_ = status.term;
    tell_clock(leader_.value(), status);
  }
  clock_due_ = {};  // That sample took as long as the handshake or the takeover.
  review_at_ = instant_in(first_review);
  await_silence(steady_now(), {});
  watch_followers(status);
}

void LeaderLink::consider_detour(std::size_t copy, NodeId named_leader) {
  const auto named = std::ranges::find(copies_, named_leader, &Copy::node);
  if (named == copies_.end() || named_leader == copies_[copy].node) return;
  // A node that is slow to shake hands is busy, and a detour would make it busier.
  const Call* const direct = named->connection.get();
  const bool is_in_reach =
      direct != nullptr && (direct == leader() ? direct->dead_air() < redial : direct->reached());
  if (is_in_reach || cut_off_since_ < content_at_) cut_off_since_ = steady_now();
  if (steady_now() - *cut_off_since_ < dead_line || std::exchange(copies_[copy].passes_on, true)) return;
  copies_[copy].connection->send(protocol::Request{protocol::PassOn{}});
  ask(copy);
}

void LeaderLink::on_takeover(NodeId node, const protocol::Leadership& status, Duration asked_at) {
  const std::size_t copy = std::ranges::find(copies_, node, &Copy::node) - copies_.begin();
  if (copy == copies_.size() || status.term < term_ + (leader_ && copies_[*leader_].passes_on ? 0 : 1))
    return;
  drop(copy, "");
  dial(copy);
  Copy& next = copies_[copy];
  next.connection->double_next_datagrams();
  next.asked_at = status.serving ? asked_at : boot_time();
  if (status.serving) return on_status(copy, status);
  // The answer comes before any message, whose age may depend on it.
  next.connection->send(protocol::Request{protocol::AwaitServing{}});
  next.asked = next.is_taking_over = true;
  learn_of(node);
  turn_to(copy, status);
}

void LeaderLink::watch_followers(const protocol::Leadership& status) {
  if (!watch_) return;
  if (status.nodes_version > topology_.nodes_version) options_.tunnels->ask_for_nodes();
  // A home that has no copy is about to get one, and may then lead within a second.
  std::vector<NodeId> nodes = topology_.shards[shard_].copies;
  for (const NodeId holder : status.holders) {
    if (holder < topology_.nodes.size() && std::ranges::count(nodes, holder) == 0) nodes.push_back(holder);
  }
  watch_->follow(copies_[leader_.value()].passes_on ? none : copies_[*leader_].node, nodes, status.holders);
}

void LeaderLink::learn_of(NodeId holder) {
  const auto copy = std::ranges::find(copies_, holder, &Copy::node);
  if (copy != copies_.end()) copy->is_guess = false;
}

void LeaderLink::tell_clock(std::size_t copy, const protocol::Leadership& status) const {
  if (!handlers_.clock) return;
  // In the cluster's time, so that one node whose clock is off misleads nobody.
  const bool measured = status.offset_bound != forever;
  handlers_.clock({.asked = copies_[copy].asked_at,
                   .heard = boot_time(),
                   .told = status.now + (measured ? status.offset : Duration{}),
                   .doubt = measured ? status.offset_bound : Duration{},
                   .lead = measured ? -status.offset : Duration{},
                   .earlier_leads = status.earlier_leads});
}

void LeaderLink::drop(std::size_t copy, const std::string& state) {
  copies_[copy].connection.reset();
  copies_[copy].spare.reset();
  copies_[copy].state = state;
  copies_[copy].passes_on = copies_[copy].is_taking_over = false;
  if (copy != leader_) return;
  leader_.reset();
  owing_since_.reset();
  is_idle_ = false;
  alarm_.set(after_loss);
  if (handlers_.lost) handlers_.lost();
}

void LeaderLink::hang_up_on_others() {
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    if (copy == leader_) continue;
    copies_[copy].connection.reset();
    copies_[copy].spare.reset();
    copies_[copy].passes_on = false;
  }
}

}  // namespace tw::client

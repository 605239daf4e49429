#include "client/publisher.hpp"

#include <fmt/core.h>

#include "base/text.hpp"
#include "client/session_publisher.hpp"
#include "model/session_homes.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration farewell = 1s;

void check(const RawPort& port, const Outgoing& message) {
  const auto refuse = [&](const std::string& cause) { throw ClientError(port.name + ": " + cause); };
  if (!message.payload && !message.progress) refuse("there is neither a value nor progress to send");
  if (message.payload && message.payload->size() > max_payload_bytes) {
    refuse(fmt::format("a payload of {} bytes is over the limit of {}", message.payload->size(),
                       max_payload_bytes));
  }
  if (message.tag && !message.payload) refuse("a tag needs a value");
  if (port.client_tags && message.payload && !message.tag)
    refuse("the client tags this port, so a value needs a tag");
  const Tag progress = message.progress.value_or(Tag{});
  if (!port.client_tags && (message.tag || (progress != Tag{} && progress != Tag::never()))) {
    refuse("the node stamps this port, so it takes no tag or progress");
  }
  if (message.tag && (message.tag->time < Time{} || message.tag->time == forever)) {
    refuse(fmt::format("{} is not a possible tag", to_text(*message.tag)));
  }
}

}  // namespace

std::string unique_session_name() { return fmt::format("~{:016x}{:016x}", random_number(), random_number()); }

SessionPublisher::SessionPublisher(std::shared_ptr<Hub> hub, PublisherOptions options,
                                   std::optional<ShardId> home)
    : hub_(std::move(hub)),
      options_(std::move(options)),
      session_(options_.session.empty() ? unique_session_name() : options_.session),
      replays_(options_.replays && !options_.session.empty()),
      home_shard_(options_.session.empty() ? std::nullopt : home) {}

SessionPublisher::~SessionPublisher() {
  std::unique_lock lock(mutex_);
  means_to_close_ = false;
  if (protocol::is_nameless(session_)) {
    begin_closing();
    changed_.wait_for(lock, farewell, [&] {
      return find_lane([](const SessionLane& lane) { return !lane.closed && !lane.broken; }) == nullptr;
    });
  }
  closing_ = true;
  std::jthread crossing = std::move(crossing_);
  lock.unlock();
  crossing = {};
  hub_->run([&] {
    alive_.reset();
    lanes_.clear();
  });
}

void SessionPublisher::operator delete(SessionPublisher* self, std::destroying_delete_t /*unused*/) {
  if (!self->hub_->home().is_this_one()) return;
  self->~SessionPublisher();
  ::operator delete(self);
}

std::vector<RawPort> SessionPublisher::raw_ports(const std::string& pattern, const Schema* expected) {
  return open_ports(pattern, expected, {});
}

std::vector<RawPort> SessionPublisher::raw_ports(const std::string& pattern, const Schema& expected,
                                                 const Facts& facts) {
  return open_ports(pattern, &expected, facts);
}

Duration SessionPublisher::stale_after_of(const protocol::PortEntry& port) const {
  // A later publisher would count on the place of each message.
  return replays_ || protocol::is_of_spool(session_) ? forever : port.stale_after;
}

std::vector<RawPort> SessionPublisher::take_on(protocol::Ports found, const Facts& declared) {
  for (const protocol::PortEntry& entry : found.ports) {
    if (entry.ingress == protocol::Ingress::no) throw ClientError(entry.name + " is not an ingress port");
  }
  const auto types = std::make_shared<const PortType::Found>(found, declared);
  return hub_->run([&] {
    const std::scoped_lock lock(mutex_);
    if (found.generation != hub_->topology().generation) throw Unavailable("the federation has just changed");
    go_home();
    std::vector<RawPort> ports;
    for (protocol::PortEntry& entry : found.ports) {
      const auto seated = tenures_.find(entry.name);
      const auto tenure = seated == tenures_.end() ? std::nullopt : std::optional{seated->second.since};
      const auto [known, added] = handles_.try_emplace({entry.name, tenure}, routes_.size());
      if (added) {
        routes_.push_back({&lane_of(entry.shard), entry.federate, entry.name, tenure,
                           std::make_shared<PortType>(types, entry.schema),
                           entry.ingress == protocol::Ingress::client_tags, stale_after_of(entry)});
        if (tenure) routes_.back().given_up = seated->second.given_up;
      } else {
        routes_[known->second].type->learn(types, entry.schema);
      }
      ports.push_back({.handle = known->second,
                       .name = std::move(entry.name),
                       .client_tags = entry.ingress == protocol::Ingress::client_tags,
                       .schema = {types, &types->schemas[entry.schema]}});
    }
    list_lanes();
    return ports;
  });
}

std::uint64_t SessionPublisher::send(const RawPort& port, const Outgoing& message) {
  check(port, message);
  std::unique_lock lock = enter();
  const Duration stale_at = stale_at_on(port);
  wait_for_room(lock, *route_of(port).lane);
  return add(port, message, stale_at);
}

std::uint64_t SessionPublisher::send_sign(const RawPort& port, Sign sign) {
  std::unique_lock lock = enter();
  wait_for_room(lock, *route_of(port).lane);
  return add(port, {}, forever, std::nullopt, sign);
}

void SessionPublisher::add_port(const RawPort& port, std::uint32_t federate, std::shared_ptr<PortType> type) {
  hub_->run([&] {
    const std::scoped_lock lock(mutex_);
    if (!only_shard_) throw ClientError(outdated_client);
    go_home();
    routes_.push_back(
        {&lane_of(*only_shard_), federate, port.name, std::nullopt, std::move(type), port.client_tags});
  });
}

std::shared_ptr<Enumerators> SessionPublisher::enumerators_of(const RawPort& port) {
  const std::unique_lock lock = enter();
  const Route& route = route_of(port);
  if (!route.enumerators)
    routes_[port.handle].enumerators = make_enumerators(hub_.shared(), route.name, route.type);
  return route.enumerators;
}

std::uint64_t SessionPublisher::relay(const RawPort& port, const Outgoing& message,
                                      const protocol::Relayed& terms) {
  check(port, message);
  std::unique_lock lock = enter();
  wait_for_room(lock, *route_of(port).lane);
  return add(port, message, forever, terms);
}

Relay::LeftOut SessionPublisher::take_left_out() {
  const std::unique_lock lock = enter();
  return std::exchange(left_out_, {});
}

std::uint64_t SessionPublisher::send_all(const RawPort& port, std::span<const Outgoing> messages) {
  for (const Outgoing& message : messages) check(port, message);
  std::unique_lock lock = enter();
  const Duration stale_at = stale_at_on(port);
  wait_for_room(lock, *route_of(port).lane);
  for (const Outgoing& message : messages) add(port, message, stale_at);
  return numbered_;
}

std::optional<std::uint64_t> SessionPublisher::try_send(const RawPort& port, const Outgoing& message) {
  check(port, message);
  const std::unique_lock lock = enter();
  if (!failure_ && full(*route_of(port).lane)) return std::nullopt;
  return add(port, message, stale_at_on(port));
}

std::uint64_t SessionPublisher::saved() const {
  const std::unique_lock lock = enter();
  return std::min(numbered_, first_unsaved() - 1);
}

std::uint64_t SessionPublisher::dropped() const {
  const std::unique_lock lock = enter();
  return dropped_;
}

void SessionPublisher::wait_saved(std::uint64_t number) {
  std::unique_lock lock = enter();
  number = std::min(number, numbered_);
  const auto is_owed = [&](const SessionLane& lane) {
    // What is held back for the rest of a replay waits for the user, and not for a shard.
    const bool held = holds_news() && find_lane(is_unheard) == nullptr && lane.outbox.ever_opened() &&
                      !lane.failure && lane.reporting == no_number && !lane.outbox.owes_receipts();
    return (lane.unsaved() <= number && !held) || (is_unheard(lane) && first_unsaved() <= number && replays_);
  };
  do {
    wait_for_lanes(lock, is_owed);
  } while (first_unsaved() <= number && accept_moved());
  if (first_unsaved() > number) return;
  if (failure_) std::rethrow_exception(failure_);
  throw ReplayIncomplete(
      fmt::format("session \"{}\" {}. They can be compared only all together: send the rest before "
                  "waiting. New input needs a session of another name",
                  session_, shortfall()));
}

void SessionPublisher::flush() {
  if (replays_) hear_all_lanes();
  wait_saved(no_number);
}

void SessionPublisher::together(const std::function<void()>& sends) {
  const auto let_go = [](SessionPublisher* self) {
    const std::scoped_lock lock(self->mutex_);
    --self->gathering_;
    self->send_gathered();
  };
  std::unique_lock lock = enter();
  ++gathering_;
  lock.unlock();
  const std::unique_ptr<SessionPublisher, decltype(let_go)> guard(this, let_go);
  sends();
}

std::unique_lock<std::mutex> SessionPublisher::enter() const {
  hub_->require_home();
  return std::unique_lock(mutex_);
}

const SessionPublisher::Route& SessionPublisher::route_of(const RawPort& port) const {
  if (port.handle >= routes_.size() || routes_[port.handle].name != port.name) {
    throw ClientError("the port \"" + port.name + "\" did not come from this publisher");
  }
  if (routes_[port.handle].is_removed)
    throw ClientError("that tenure of " + port.name + " is over, and a change has removed its seat");
  return routes_[port.handle];
}

std::uint64_t SessionPublisher::first_unsaved() const {
  std::uint64_t first = no_number;
  for (const auto& [shard, lane] : lanes_) first = std::min({first, lane.unsaved(), lane.in_doubt()});
  return first;
}

bool SessionPublisher::full(const SessionLane& lane) const {
  return lane.outbox.bytes() > options_.window_bytes && !awaits_replay();
}

void SessionPublisher::wait_for_room(std::unique_lock<std::mutex>& lock, SessionLane& lane) {
  wait(lock, [&] { return full(lane) && !failure_ ? &lane : nullptr; });
}

Duration SessionPublisher::stale_at_on(const RawPort& port) const {
  const Duration stale_after = route_of(port).stale_after;
  return stale_after == forever ? forever : later_by(boot_time(), stale_after);
}

std::uint64_t SessionPublisher::add(const RawPort& port, const Outgoing& message, Duration stale_at,
                                    const std::optional<protocol::Relayed>& relayed,
                                    std::optional<Sign> sign) {
  if (failure_) std::rethrow_exception(failure_);
  const Route& route = route_of(port);
  route.lane->outbox.add(++numbered_,
                         {route.federate, message.payload, message.tag, message.progress, std::nullopt,
                          relayed, sign, route.tenure},
                         stale_at);
  routes_[port.handle].last_number = numbered_;
  if (sign && sign != Sign::on && route.given_up != nullptr)
    *route.given_up = std::max(*route.given_up, route.tenure.value());
  if (stale_at != forever && !route.client_tags) has_perishables_ = true;
  check_replay(*route.lane);
  if (replaying_) check_turns();
  if (gathering_ == 0) {
    post_pump(*route.lane);
  } else if (!std::exchange(route.lane->gathered, true)) {
    gathered_.push_back(route.lane);
  }
  return numbered_;
}

void SessionPublisher::post_pump(SessionLane& lane) {
  if (!std::exchange(lane.pump_posted, true)) post([this, &lane] { pump(lane, replays_); });
}

void SessionPublisher::send_gathered() {
  for (SessionLane* const lane : gathered_) {
    lane->gathered = false;
    post_pump(*lane);
  }
  gathered_.clear();
}

const SessionLane* SessionPublisher::obstacle_to(const SessionLane& lane) {
  if (needs_home(lane)) return home_;
  const SessionLane* const unheard = replays_ && lane.outbox.ever_opened() ? find_lane(is_unheard) : nullptr;
  return unheard != nullptr ? unheard : &lane;
}

void SessionPublisher::pump(SessionLane& lane, bool has_news) {
  std::unique_lock lock(mutex_);
  lane.pump_posted = false;
  receipts_.clear();
  const std::optional<std::uint64_t> oldest = lane.outbox.oldest();
  const std::size_t bytes = lane.outbox.bytes();
  lane.outbox.settle(receipts_);
  Call* const connection = lane.open && !closing_ && !lane.broken ? lane.link->leader() : nullptr;
  dropped_ += lane.outbox.drop_stale(boot_time(), connection != nullptr, !options_.session.empty());
  const bool moved = !receipts_.empty() || oldest != lane.outbox.oldest();
  const bool held = !lane.vouched || (replaying_ && holds_news());
  const Time now = time_for_frames();
  while (connection != nullptr && !held && lane.outbox.take_frame(connection->outgoing(), now)) {
  }
  if (connection != nullptr && lane.question && !std::exchange(lane.asked, true))
    lane.link->send(*lane.question);
  if (moved) lane.reporting = *oldest;
  if (lane.outbox.owes_receipts()) post_pump(lane);
  has_news = has_news || moved || lane.outbox.bytes() != bytes;
  lock.unlock();

  if (connection != nullptr) lane.link->flush();
  if (options_.on_saved) std::ranges::for_each(receipts_, std::ref(options_.on_saved));
  if (moved) {
    lock.lock();
    lane.reporting = no_number;
    lane.temporary_refusal.clear();
    ++lane.progress;
    lock.unlock();
  }
  if (has_news) changed_.notify_all();
}

std::unique_ptr<Publisher> make_publisher(std::shared_ptr<Hub> hub, PublisherOptions options) {
  if (protocol::is_nameless(options.session))
    throw ClientError("a session's name of 33 bytes may not begin with ~, which marks those that have none");
  const std::optional<ShardId> home = home_of_session(options.session, hub->topology().session_homes);
  return std::make_unique<SessionPublisher>(std::move(hub), std::move(options), home);
}

std::unique_ptr<Relay> make_relay(std::shared_ptr<Hub> hub, ShardId shard, PublisherOptions options) {
  auto relay = std::make_unique<SessionPublisher>(std::move(hub), std::move(options), shard);
  relay->keep_to(shard);
  return relay;
}

}  // namespace tw::client

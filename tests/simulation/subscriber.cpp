#include "simulation/subscriber.hpp"

namespace tw::simulation {

using namespace std::chrono_literals;
using history::Cursor;

Subscriber::Subscriber(World& world, ShardId shard, SubscriberSpec spec)
    : Client(world, shard, world.dice.pick({23ms, 41ms})), spec_(std::move(spec)) {}

void Subscriber::fail(const char* checker, const std::string& what) {
  world_.outcome.fail(checker, "the subscriber \"{}\" to {} {}", spec_.name,
                      world_.shards()[shard()].channel_name(spec_.channel), what);
}

void Subscriber::on_connected() {
  subscribed_ = false;
  request_ = {.durable = spec_.name, .cursor = cursor_};
  if (!durable()) {
    request_.channels = {spec_.channel};
    request_.start = world_.dice.pick({protocol::Start::now, protocol::Start::earliest});
  } else if (misbehaves(2)) {
    request_.cursor.reset();
  }
  send(request_);
}

bool Subscriber::on_tick() {
  if (!connected()) return true;
  if (misbehaves(30)) {
    rest(world_.dice.pick({100ms, 400ms, 1000ms}));
  } else if (durable() && subscribed_ && *cursor_ > acknowledged_ && world_.dice.one_in(3)) {
    acknowledged_ = *cursor_;
    send(protocol::Acknowledge{acknowledged_});
  }
  return true;
}

void Subscriber::on_subscribed(Cursor from) {
  if (request_.cursor.value_or(from) != from) fail("P2 subscribers", "resumes elsewhere than it asked");
  if (durable() && !request_.cursor && from > acknowledged_)
    fail("P2 subscribers", "resumes past what it has");
  const bool seeks = from == protocol::earliest_cursor ||
                     (!durable() && !request_.cursor && request_.start == protocol::Start::earliest);
  stretches_.push_back({from, from, seeks});
  cursor_ = from;
  subscribed_ = true;
}

void Subscriber::on_reply(const protocol::Reply& reply) {
  if (const auto* subscribed = std::get_if<protocol::Subscribed>(&reply)) {
    on_subscribed(subscribed->cursor);
  } else if (const auto* update = std::get_if<protocol::Messages>(&reply)) {
    Stretch& stretch = stretches_.back();
    for (const protocol::Message& message : update->messages) {
      stretch.messages.emplace_back(world_.now(), message);
      cursor_ = stretch.until = message.after;
      if (misbehaves(300)) return rest(0ms);
    }
    cursor_ = stretch.until = update->after;
  } else if (const auto* refused = std::get_if<protocol::Refused>(&reply)) {
    if (durable()) fail("P2 subscribers", "was refused: " + refused->reason);
    world_.count("clients: cursors older than the replay window");
    cursor_.reset();
    rest(0ms);
  }
}

void Subscriber::check(const Stretch& stretch, const History& history) {
  const std::vector<Sent>& sent = history.channels[spec_.channel];
  const auto at = [&](Cursor cursor) {
    return std::ranges::lower_bound(sent, cursor.index, {}, &Sent::entry) - sent.begin() + cursor.taken;
  };
  const auto count = std::ssize(stretch.messages);
  auto next = at(stretch.until) - count;
  if (stretch.seeks ? next < at(stretch.from) : next != at(stretch.from))
    return fail("P2 subscribers",
                fmt::format("missed messages or got some twice after entry {}", stretch.from.index));
  for (const auto& [time, message] : stretch.messages) {
    if (next >= std::ssize(sent) || sent[next].tag != message.tag ||
        sent[next].content != fingerprint(message.payload))
      return fail("P5 subscribers",
                  fmt::format("got a message for {} that the history lacks", to_text(message.tag)));
    if (history.safe_at(sent[next++].entry) > time) fail("release", "got a message before a majority had it");
  }
  world_.count(durable() ? "checked: messages to durable subscribers" : "checked: messages to subscribers",
               count);
}

void Subscriber::check(const History& history) {
  for (const Stretch& stretch : stretches_) check(stretch, history);
}

}  // namespace tw::simulation

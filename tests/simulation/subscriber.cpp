#include "simulation/subscriber.hpp"

#include "history/batch.hpp"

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
  if (durable() && !is_guest(spec_) && !request_.cursor && from > acknowledged_)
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
  } else if (const auto* skipped = std::get_if<protocol::Skipped>(&reply)) {
    if (!spec_.allowance.gaps && !is_guest(spec_)) fail("P2 subscribers", "has a gap that it does not allow");
    gaps_.push_back({world_.now(), cursor_.value(), *skipped});
    cursor_ = skipped->after;
    stretches_.push_back({skipped->after, skipped->after});
  } else if (const auto* refused = std::get_if<protocol::Refused>(&reply)) {
    if (durable() && !is_guest(spec_)) fail("P2 subscribers", "was refused: " + refused->reason);
    world_.count("clients: cursors older than the replay window");
    cursor_.reset();
    rest(0ms);
  }
}

std::ptrdiff_t Subscriber::count_before(Cursor cursor, const History& history) const {
  const std::vector<Sent>& sent = history.channels[spec_.channel];
  return std::ranges::lower_bound(sent, cursor.index, {}, &Sent::entry) - sent.begin() + cursor.taken;
}

void Subscriber::check(const Gap& gap, const History& history) {
  const std::vector<Sent>& sent = history.channels[spec_.channel];
  const std::ptrdiff_t first = count_before(gap.cursor, history);
  const std::ptrdiff_t end = count_before(gap.told.after, history);
  const MessageGap& lost = gap.told.lost;
  if (first >= end || end > std::ssize(sent) || std::cmp_less(lost.messages, end - first) ||
      std::cmp_greater(lost.messages, end - count_before(gap.told.from, history)) ||
      lost.first > sent[first].tag || lost.last != sent[end - 1].tag)
    return fail("P2 subscribers",
                fmt::format("is told of another gap than it has at entry {}", gap.cursor.index));
  bool is_safe = false;
  for (const Written& written : std::span{history.entries}.subspan(gap.told.after.index)) {
    if (is_safe || written.safe_at > gap.time) break;
    history::scan_batch(*written.entry.payload,
                        [&](const history::Cut& cut) { is_safe |= cut.end == gap.told.after; });
  }
  if (!is_safe) fail("release", "was told of a gap before a majority had it");
  world_.count("checked: gaps of durable subscribers");
}

void Subscriber::check(const Stretch& stretch, const History& history) {
  const std::vector<Sent>& sent = history.channels[spec_.channel];
  const auto at = [&](Cursor cursor) { return count_before(cursor, history); };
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
  for (const Gap& gap : gaps_) check(gap, history);
}

}  // namespace tw::simulation

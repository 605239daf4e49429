#include "simulation/publisher.hpp"

#include "protocol/client_frames.hpp"
#include "simulation/growth.hpp"
#include "simulation/room_check.hpp"

namespace tw::simulation {

using namespace std::chrono_literals;

Publisher::Publisher(World& world, ShardId shard, std::uint32_t port, std::string session)
    : Client(world, shard, world.dice.pick({7ms, 13ms, 29ms})),
      port_(port),
      spec_(world.shards()[shard].federates[port]),
      session_(std::move(session)),
      lateness_(world.dice.pick({-30ms, -5ms, 0ms, 0ms, 3ms, 20ms})),
      will_end_(world.dice.one_in(8)) {}

void Publisher::on_connected() {
  sent_.reset();
  send(protocol::OpenSession{session_});
}

void Publisher::compose() {
  protocol::PublishItem item{.federate = port_};
  if (world_.troubled && !world_.dice.one_in(4)) {
    std::string text = fmt::format("{}/{}", session_, items_.size() + 1);
    if (world_.scenario.bulky && world_.dice.one_in(4)) text.resize(70'000);
    item.payload = compose_message(world_, world_.shards()[shard()], port_, text);
    last_message_ = items_.size() + 1;
  }
  if (spec_.ingress.client_tags) {
    floor_ = std::max(floor_, Tag{(world_.now() - lateness_) / 1ms * 1ms, world_.dice.pick({0U, 0U, 1U})});
    if (item.payload) item.tag = std::exchange(floor_, floor_.next());
    if (will_end_ && world_.dice.one_in(60)) floor_ = Tag::never();
    if (!item.payload || floor_ == Tag::never() || world_.dice.one_in(2)) item.progress = floor_;
  }
  if (item.payload || item.progress) items_.push_back(std::move(item));
}

void Publisher::flush() {
  if (!connected() || !sent_) return;
  if (misbehaves(8)) {
    *sent_ -= world_.dice.below(std::min<std::size_t>(*sent_, 4) + 1);
    world_.count("clients: resends");
  }
  while (*sent_ < items_.size()) {
    const auto items = std::span{items_}.subspan(*sent_, std::min<std::size_t>(items_.size() - *sent_, 16));
    send(protocol::publish_of(*sent_ + 1, {items.begin(), items.end()}));
    *sent_ += items.size();
  }
}

bool Publisher::on_tick() {
  if (floor_ != Tag::never()) compose();
  flush();
  return saved_at_.size() < items_.size();
}

void Publisher::note_saved(std::uint64_t through) {
  if (through < saved_at_.size() || through > items_.size()) {
    return world_.outcome.fail("P2 clients",
                               "at {}, session {} was told {} saved, after {} saved and {} sent",
                               to_text(world_.now()), session_, through, saved_at_.size(), items_.size());
  }
  if (through > saved_at_.size()) refused_at_.reset();
  saved_at_.resize(through, world_.now());
}

/// A quota can be less than what a healthy shard holds, and then there is never room. That is believed only
/// of a shard that has given back every entry that it had at the first refusal, and is still at its quota.
void Publisher::note_refusal() {
  const std::optional<NodeId> leader = world_.cluster.leader_of(shard());
  const storage::Log* log = leader ? world_.cluster.host(*leader).log(shard()) : nullptr;
  if (world_.troubled || log == nullptr) return;
  if (!refused_at_) refused_at_ = log->last();
  // The runtime's own count of bytes is under test, so the disk is read instead.
  storage::SimDisk& disk = world_.cluster.host(*leader).volumes().at(shard()).disk;
  const std::optional<Held> held = held_on(disk);
  hopeless_ =
      world_.swamped.contains(shard()) ||
      (held && held->first > *refused_at_ && held->bytes >= world_.scenario.federation.retention.quota_bytes);
}

void Publisher::give_up_from(std::size_t place, bool keeps_promises) {
  for (protocol::PublishItem& item : std::span{items_}.subspan(place)) {
    if (item.payload) dropped_.push_back(fingerprint(*item.payload));
    item.payload.reset();
    item.tag.reset();
    if (!keeps_promises) item = {.federate = port_};
  }
}

void Publisher::on_reply(const protocol::Reply& reply) {
  if (const auto* opened = std::get_if<protocol::SessionOpened>(&reply)) {
    // A careless client goes by what it knew before.
    sent_ =
        std::min(misbehaves(2) ? saved_at_.size() : items_.size(), std::min(opened->saved, items_.size()));
    note_saved(opened->saved);
    if (std::exchange(hopeless_, false)) {
      world_.count("clients: gave up at a quota too small for a healthy shard");
      give_up_from(saved_at_.size(), true);
    }
    flush();
  } else if (const auto* saved = std::get_if<protocol::Saved>(&reply)) {
    if (saved->through > saved_at_.size() && items_.at(saved->through - 1).payload)
      told_tags_[saved->through] = saved->last_tag;
    note_saved(saved->through);
  } else if (!std::holds_alternative<protocol::Refusals>(reply)) {  // The first of them follows by itself.
    const auto& refused = std::get<protocol::Refused>(reply);
    if (!refused.temporary)
      world_.outcome.fail("P2 clients", "session {} was refused: {}", session_, refused.reason);
    if (refused.reason.ends_with("gained a field")) {
      world_.count("growth: messages put off");
      return rest(50ms);
    }
    world_.count("clients: refusals for lack of room");
    note_refusal();
    rest(50ms);
  }
}

void Publisher::check(const History& history) {
  std::multimap<std::uint64_t, Sent> by_content;
  for (const Sent& sent : history.channels[spec_.outputs[0].first_channel])
    by_content.emplace(sent.content, sent);
  for (const std::uint64_t content : dropped_) {
    if (by_content.contains(content))
      world_.outcome.fail("P2 clients", "a message that session {} was refused is in the history", session_);
  }
  std::optional<Tag> previous;
  for (std::uint64_t number = 1; number <= items_.size(); ++number) {
    const protocol::PublishItem& item = items_[number - 1];
    if (!item.payload) continue;
    const auto fail = [&](const char* checker, const char* what) {
      world_.outcome.fail(checker, "message {} of session {}, for {}, {}", number, session_, spec_.name,
                          what);
    };
    const auto [found, end] = by_content.equal_range(fingerprint(*item.payload));
    const Time told = number <= saved_at_.size() ? saved_at_[number - 1] : forever;
    if (found == end) {
      if (told != forever) fail("P2 clients", "was saved and is lost");
      continue;
    }
    const Sent& sent = found->second;
    if (std::next(found) != end) fail("P2 clients", "is in the history twice");
    if (previous >= sent.tag) fail("P2 clients", "is out of order");
    if (item.tag.value_or(sent.tag) != sent.tag ||
        (told_tags_.contains(number) && told_tags_[number] != sent.tag))
      fail("P2 clients", "has another tag than its client knows");
    if (history.safe_at(sent.entry) > told) fail("release", "was called saved before a majority had it");
    previous = sent.tag;
    world_.count("checked: saved messages");
  }
}

}  // namespace tw::simulation

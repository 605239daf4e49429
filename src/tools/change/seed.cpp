#include "change/seed.hpp"

#include <algorithm>

#include "history/batch.hpp"
#include "replication/disk_state.hpp"
#include "replication/local.hpp"
#include "shard/recover/tables.hpp"

namespace tw::change {
namespace {

/// A log that starts at 1 starts from the federates' initial states.
constexpr Index first_after(Index carried_pieces) { return carried_pieces + 2; }
constexpr Term first_term = 1;
constexpr std::size_t entry_bytes = std::size_t{256} << 10U;
constexpr std::size_t largest_entry_bytes = std::size_t{128} << 20U;
constexpr std::size_t largest_whole_backlog = std::size_t{16} << 20U;

std::size_t size_of(const history::QueuedMessage& message) { return sizeof(Tag) + message.payload.size(); }

class Sower {
 public:
  Sower(Time stop, Index carried_pieces) : stop_(stop), carried_pieces_(carried_pieces) {}

  history::Writer batch;
  bool thin = true;
  Seed seed;

  [[nodiscard]] Index open_index() const { return first_after(carried_pieces_) + seed.size(); }
  void seal(Index round = 0) {
    if (!batch.empty()) seed.push_back({thin, batch.seal({stop_, round, carried_pieces_})});
  }
  void seal_if_full() {
    if (batch.size() >= entry_bytes) seal();
  }

 private:
  Time stop_;
  Index carried_pieces_;
};

/// Subscribers to one channel lack the same messages, each from its own place on. That is the start of an
/// entry, since a place within one counts the messages of the subscriber's other outputs too.
void sow_channel(Channel channel, const std::vector<std::size_t>& subscribers, Inheritance& heir,
                 Sower& sower) {
  const auto lacks = [&](std::size_t subscriber) { return heir.unacknowledged[subscriber].size(); };
  const auto& messages = heir.unacknowledged[*std::ranges::max_element(subscribers, {}, lacks)];
  bool is_begun = false;
  for (std::size_t left = messages.size();; --left) {
    for (const std::size_t subscriber : subscribers) {
      if (lacks(subscriber) != left) continue;
      if (is_begun) sower.seal();
      heir.tables.acknowledged[subscriber] = {sower.open_index()};
    }
    if (left == 0) return;
    const history::QueuedMessage& message = messages[messages.size() - left];
    sower.batch.emit(channel, message.tag, message.payload);
    is_begun = true;
    sower.seal_if_full();
  }
}

void sow_messages(const ShardSpec& spec, Inheritance& heir, Sower& sower) {
  std::map<Channel, std::vector<std::size_t>> subscribers;
  for (std::size_t each = 0; each < spec.subscribers.size(); ++each)
    subscribers[spec.subscribers[each].channel].push_back(each);
  for (const auto& [channel, readers] : subscribers) sow_channel(channel, readers, heir, sower);
  for (const SubscriberOutputs& outputs : durable_subscribers(spec.subscribers)) {
    const history::Cursor earliest =
        std::ranges::min(std::span{heir.tables.acknowledged}.subspan(outputs.front(), outputs.size()));
    for (const std::uint32_t each : outputs) heir.tables.subscribers[each] = earliest;
    // A gap lies between what a subscriber has acknowledged and its place.
    const history::ReaderId reader{history::ReaderId::Kind::subscriber, outputs.front()};
    const auto cut = std::ranges::find(heir.tables.cuts, reader, &history::Cut::reader);
    if (cut == heir.tables.cuts.end()) continue;
    cut->end = earliest;
    cut->from = {cut->through = earliest.index - 1};
    std::ranges::replace(std::span{heir.tables.acknowledged}.subspan(outputs.front(), outputs.size()),
                         earliest, cut->from);
  }
  for (const Owed& owed : heir.owed) {
    sower.batch.effect(owed.federate, owed.input, owed.tardy, owed.message.tag, owed.message.payload);
    sower.seal_if_full();
  }
  sower.seal();
}

/// Takes the messages that are on time out of a snapshot, in pieces of about an entry.
std::vector<history::Queued> take_queues(history::Snapshot& snapshot) {
  std::vector<history::Queued> pieces;
  for (history::InputSnapshot& saved : snapshot.inputs) {
    Tag closed_until = snapshot.floor;
    for (const auto& range :
         std::ranges::equal_range(snapshot.inputs, saved.input, {}, &history::InputSnapshot::input))
      closed_until = std::max(closed_until, range.timed_out_until);
    const auto on_time =
        std::ranges::lower_bound(saved.queue, closed_until, std::less{}, &history::QueuedMessage::tag);
    std::size_t bytes = entry_bytes;
    for (history::QueuedMessage& message : std::ranges::subrange{on_time, saved.queue.end()}) {
      if (bytes >= entry_bytes) {
        pieces.push_back({snapshot.federate, saved.input});
        bytes = 0;
      }
      bytes += size_of(message);
      pieces.back().messages.push_back(std::move(message));
    }
    saved.queue.erase(on_time, saved.queue.end());
  }
  return pieces;
}

void sow_federate(const std::string& name, history::Snapshot& snapshot, Sower& sower) {
  std::size_t backlog = 0;
  for (const history::InputSnapshot& saved : snapshot.inputs) {
    for (const history::QueuedMessage& message : saved.queue) backlog += size_of(message);
  }
  std::vector<history::Queued> pieces;
  if (backlog > largest_whole_backlog) pieces = take_queues(snapshot);
  sower.seal_if_full();
  sower.batch.note(snapshot);
  if (sower.batch.size() > largest_entry_bytes) {
    throw Error(
        "{} has over {} MiB of state and tardy messages, which is more than a change can carry. Let it work "
        "them off first",
        name, largest_entry_bytes >> 20U);
  }
  for (history::Queued& piece : pieces) {
    sower.seal_if_full();
    sower.batch.note(std::exchange(piece, {}));
  }
}

}  // namespace

Seed make_seed(const ShardSpec& spec, Inheritance inheritance, Tag stop, Index carried_pieces) {
  history::Checkpoint& tables = inheritance.tables;
  const shard::Tables unused{spec};
  tables.inbound = unused.inbound;
  tables.next_arrivals = unused.next_arrivals;
  tables.subscribers = unused.subscribers;
  tables.acknowledged = unused.acknowledged;
  tables.sinks_done = first_after(carried_pieces) - 1;
  tables.stop = stop;
  tables.stop_made = Time::min();
  for (history::Gap& gap : tables.gaps) gap.strays.clear();  // They are numbered as in the old shard.

  Sower sower{stop.time, carried_pieces};
  sow_messages(spec, inheritance, sower);
  sower.thin = false;
  const Index checkpoint = sower.open_index();
  // Other shards have had those messages already.
  tables.outbound.assign(spec.outbound.size(), {.clear = checkpoint - 1});
  sower.batch.note(tables);
  for (history::Snapshot& snapshot : inheritance.federates)
    sow_federate(spec.federates[snapshot.federate].name, snapshot, sower);
  sower.batch.note(history::RoundDone{checkpoint});
  sower.seal(sower.open_index());
  return std::move(sower.seed);
}

Index carried_pieces_before(const Seed& seed) {
  ByteView batch = seed.at(0).batch;
  return history::take_header(batch).noted;
}

Index index_after(const Seed& seed) { return first_after(carried_pieces_before(seed)) + seed.size(); }

void plant(storage::Log& log, Seed seed) {
  const Index first_index = first_after(carried_pieces_before(seed));
  log.restart_after(first_index - 1, first_term);
  for (SeedEntry& entry : seed) {
    log.append({log.last() + 1, first_term, first_index, entry.thin,
                std::make_shared<const Bytes>(std::move(entry.batch))});
  }
  log.save_ballot({.term = first_term, .incarnation = replication::next_incarnation({})});
}

void found_copy(storage::Log& log, std::uint32_t self, std::uint32_t copies, std::uint32_t change) {
  const storage::StartNumber first_start = (std::uint64_t{1} << 32U) | replication::least_claim | change;
  storage::Ballot ballot = log.ballot();
  for (std::uint32_t copy = 0; copy < copies; ++copy) {
    ballot.roster.at(copy) = ballot.places.at(copy).start = first_start;
    ballot.starts.at(copy) = {first_start};
  }
  ballot.voted_for = self;
  ballot.wrote_as = first_start;
  ballot.has_sure_vacancies = true;
  ballot.birthmark = log.birthmark();
  log.save_ballot(ballot);
}

}  // namespace tw::change

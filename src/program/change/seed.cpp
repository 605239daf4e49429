#include "change/seed.hpp"

#include <algorithm>

#include "history/batch.hpp"
#include "replication/disk_state.hpp"
#include "shard/recover/tables.hpp"

namespace tw::change {
namespace {

/// A log that starts at 1 starts from the federates' initial states.
constexpr Index first_index = 2;
constexpr Term first_term = 1;
constexpr std::size_t entry_bytes = std::size_t{256} << 10U;
constexpr std::size_t largest_entry_bytes = std::size_t{128} << 20U;

class SeedBuilder {
 public:
  explicit SeedBuilder(Time stop) : stop_(stop) {}

  history::Writer batch;
  bool thin = true;
  Seed seed;

  [[nodiscard]] Index open_index() const { return first_index + seed.size(); }
  void seal(Index round = 0) {
    if (!batch.empty()) seed.push_back({thin, batch.seal({stop_, round})});
  }
  void seal_if_full() {
    if (batch.size() >= entry_bytes) seal();
  }

 private:
  Time stop_;
};

/// Subscribers to one channel lack the same messages, each from its own place on.
void sow_channel(Channel channel, const std::vector<std::size_t>& subscribers, NewShard& carried,
                 SeedBuilder& builder) {
  const auto lacks = [&](std::size_t subscriber) { return carried.unacknowledged[subscriber].size(); };
  const auto& messages = carried.unacknowledged[*std::ranges::max_element(subscribers, {}, lacks)];
  history::Cursor next{builder.open_index()};
  for (std::size_t left = messages.size();; --left) {
    for (const std::size_t subscriber : subscribers) {
      if (lacks(subscriber) == left) carried.tables.subscribers[subscriber] = next;
    }
    if (left == 0) return;
    const history::QueuedMessage& message = messages[messages.size() - left];
    builder.batch.emit(channel, message.tag, message.payload);
    ++next.taken;
    builder.seal_if_full();
    if (next.index != builder.open_index()) next = {builder.open_index()};
  }
}

void sow_messages(const ShardSpec& spec, NewShard& carried, SeedBuilder& builder) {
  std::map<Channel, std::vector<std::size_t>> subscribers;
  for (std::size_t each = 0; each < spec.subscribers.size(); ++each)
    subscribers[spec.subscribers[each].channel].push_back(each);
  for (const auto& [channel, readers] : subscribers) sow_channel(channel, readers, carried, builder);
  for (const Owed& owed : carried.owed) {
    builder.batch.effect(owed.federate, owed.input, owed.tardy, owed.message.tag, owed.message.payload);
    builder.seal_if_full();
  }
  builder.seal();
}

}  // namespace

Seed make_seed(const ShardSpec& spec, NewShard new_shard, Tag stop) {
  history::Checkpoint& tables = new_shard.tables;
  const shard::Tables unused{spec};
  tables.inbound = unused.inbound;
  tables.next_arrivals = unused.next_arrivals;
  tables.subscribers = unused.subscribers;
  tables.roster = unused.roster;
  tables.sinks_done = first_index - 1;
  tables.stop = stop;
  tables.stop_made = Time::min();  // The next start ends it, whatever its clock says.

  SeedBuilder builder{stop.time};
  sow_messages(spec, new_shard, builder);
  builder.thin = false;
  const Index checkpoint = builder.open_index();
  // Other shards have had those messages already.
  tables.outbound.assign(spec.outbound.size(), {.clear = checkpoint - 1});
  builder.batch.note(tables);
  for (const history::Snapshot& snapshot : new_shard.federates) {
    builder.seal_if_full();
    builder.batch.note(snapshot);
    if (builder.batch.size() > largest_entry_bytes) {
      throw Error(
          "{} has over {} MiB of state and waiting messages, which is more than a change can carry. Let it "
          "work them off first",
          spec.federates[snapshot.federate].name, largest_entry_bytes >> 20U);
    }
  }
  builder.batch.note(history::RoundDone{checkpoint});
  builder.seal(builder.open_index());
  return std::move(builder.seed);
}

void write_seed(storage::Log& log, Seed seed) {
  log.restart_after(first_index - 1, first_term);
  for (SeedEntry& entry : seed) {
    log.append({log.last() + 1, first_term, first_index, entry.thin,
                std::make_shared<const Bytes>(std::move(entry.batch))});
  }
  log.save_ballot({.term = first_term, .incarnation = replication::next_incarnation({})});
}

}  // namespace tw::change

#include "shard/serve/durable_places.hpp"

#include <algorithm>

#include "history/batch.hpp"

namespace tw::shard {
namespace {

constexpr std::size_t bytes_per_search = std::size_t{1} << 20U;
/// What an entry costs however little it holds, as bytes.
constexpr std::size_t entry_overhead = 256;

}  // namespace

bool DurablePlaces::advance() {
  for (std::size_t bytes = 0; bytes < bytes_per_search;) {
    const Index index = first_unread();
    if (index > parts_.gate.released() || index < parts_.log.first()) return false;
    const std::optional<storage::Entry> entry = parts_.log.read(index);
    if (!entry) return false;
    pass(*entry);
    bytes += entry->payload->size() + entry_overhead + sizeof(history::Cursor) * at_message_.size();
  }
  return true;
}

Index DurablePlaces::first_unread() const {
  Index first = parts_.gate.released() + 1;
  for (const SubscriberOutputs& outputs : parts_.tables.durables) {
    const history::Cursor place = places_[outputs.front()];
    if (place != at_message_[outputs.front()]) first = std::min(first, place.index);
  }
  return first;
}

void DurablePlaces::pass(const storage::Entry& entry) {
  messages_.resize(parts_.spec.own_channels());
  for (const SubscriberSpec& subscriber : parts_.tables.subscribed) messages_[subscriber.channel] = 0;
  history::scan_batch(*entry.payload, [this](const history::Emit& emit) { ++messages_[emit.channel]; });
  for (const SubscriberOutputs& outputs : parts_.tables.durables) {
    const history::Cursor place = places_[outputs.front()];
    if (place.index != entry.index) continue;
    std::uint32_t messages = 0;
    for (const std::uint32_t each : outputs) messages += messages_[parts_.tables.subscribed[each].channel];
    if (messages > place.taken) {
      at_message_[outputs.front()] = place;
    } else {
      for (const std::uint32_t each : outputs) places_[each] = {entry.index + 1};
    }
  }
}

}  // namespace tw::shard

#include "shard/lead/untaken.hpp"

#include "base/overloaded.hpp"
#include "history/batch.hpp"

namespace tw::shard {
namespace {

// About what the log keeps besides the payloads. A reader that is behind pins every entry's header.
// Entries with no step are left out, since a shard that stands logs those all the same.
constexpr std::uint64_t bytes_per_message = 16;
constexpr std::uint64_t bytes_per_entry = 72;
constexpr std::uint64_t portion_bytes = std::uint64_t{64} << 10U;

Index last_uncounted(const LeaderParts& parts, std::uint64_t earlier_bytes) {
  if (earlier_bytes == 0) return parts.gate.released();
  const Index from =
      std::max({parts.log.start_of_newest(earlier_bytes), parts.gate.needed_from(), parts.log.first()});
  return std::min(from - 1, parts.gate.released());
}

}  // namespace

Untaken::Untaken(const LeaderParts& parts, const link::Exports& exports, std::uint64_t earlier_bytes)
    : parts_(parts),
      exports_(exports),
      counted_(last_uncounted(parts, earlier_bytes)),
      looks_back_(counted_ < parts.gate.released()),
      emitted_(parts.spec.own_channels()),
      sinks_{counted_},
      links_(parts.spec.outbound.size(), sinks_),
      subscribers_(parts.spec.subscribers.size(), sinks_) {}

// Headers are not charged, since most of them may be from before the shard was full.
bool Untaken::look_back(Duration now) {
  if (!looks_back_) return false;
  counted_ = std::max(counted_, parts_.log.first() - 1);
  std::uint64_t bytes = 0;
  for (; counted_ < parts_.gate.released() && bytes < portion_bytes; ++counted_) {
    const std::optional<storage::Entry> entry = parts_.log.read(counted_ + 1);
    if (!entry) break;
    count_messages(*entry->payload);
    bytes += bytes_per_entry + entry->payload->size();
  }
  most(now);  // Each reader's mark follows as far as the reader has got.
  looks_back_ = counted_ < parts_.gate.released();
  return bytes > 0;
}

void Untaken::count(ByteView batch) {
  if (!looks_back_ && count_messages(batch)) headers_ += bytes_per_entry;
}

bool Untaken::count_messages(ByteView batch) {
  bool stepped = false;
  history::scan_batch(batch, Overloaded{[&](const history::Step&) { stepped = true; },
                                        [&](const history::Emit& emit) {
                                          emitted_[emit.channel] += bytes_per_message + emit.payload.size();
                                        },
                                        [&](const history::Effect& effect) {
                                          for_sinks_ += bytes_per_message + effect.payload.size();
                                        }});
  return stepped;
}

std::uint64_t Untaken::left_since(Mark& mark, bool passed, std::uint64_t bytes) const {
  if (passed) mark = {looks_back_ ? counted_ : parts_.gate.released(), bytes + headers_};
  return bytes + headers_ - mark.bytes;
}

std::uint64_t Untaken::most(Duration now) {
  std::uint64_t most = left_since(sinks_, parts_.tables.sinks_done >= sinks_.index, for_sinks_);
  for (const SubscriberOutputs& outputs : parts_.tables.durables) {
    std::uint64_t bytes = 0;
    for (const std::uint32_t each : outputs) bytes += emitted_[parts_.spec.subscribers[each].channel];
    Mark& mark = subscribers_[outputs.front()];
    most = std::max(most,
                    left_since(mark, parts_.tables.subscribers[outputs.front()].index > mark.index, bytes));
  }
  for (std::size_t at = 0; at < links_.size(); ++at) {
    const link::Outbound& link = exports_.links()[at];
    if (link.receiver_full(now).value_or(link::Full{}).holds_link) continue;
    std::uint64_t bytes = 0;
    for (const Channel channel : link.spec().channels) bytes += emitted_[channel];
    most = std::max(most, left_since(links_[at], link.delivered(links_[at].index), bytes));
  }
  return most;
}

}  // namespace tw::shard

#include "shard/lead/untaken.hpp"

#include <numeric>

#include "base/overloaded.hpp"
#include "history/batch.hpp"

namespace tw::shard {
namespace {

// About what the log keeps besides the payloads. A reader that is behind pins every entry's header.
// Entries with no step are left out, since a shard that stands logs those all the same.
constexpr std::uint64_t bytes_per_message = 16;
constexpr std::uint64_t bytes_per_entry = 72;

/// What of `left` falls to a writer that has `part` of `whole`.
std::uint64_t share_of_untaken(std::uint64_t left, std::uint64_t part, std::uint64_t whole) {
  if (part == 0) return 0;
  return static_cast<std::uint64_t>(static_cast<double>(left) * static_cast<double>(part) /
                                    static_cast<double>(whole));
}

}  // namespace

Untaken::Untaken(const LeaderParts& parts, const link::Exports& exports)
    : parts_(parts),
      exports_(exports),
      emitted_(parts.spec.own_channels()),
      for_sinks_(parts.spec.federates.size()),
      sinks_{parts.gate.released()},
      links_(parts.spec.outbound.size(), sinks_),
      subscribers_(parts.spec.subscribers.size(), sinks_) {}

void Untaken::count(ByteView batch) {
  bool stepped = false;
  history::scan_batch(batch, Overloaded{[&](const history::Step&) { stepped = true; },
                                        [&](const history::Emit& emit) {
                                          emitted_[emit.channel] += bytes_per_message + emit.payload.size();
                                        },
                                        [&](const history::Effect& effect) {
                                          for_sinks_[effect.federate] +=
                                              bytes_per_message + effect.payload.size();
                                        }});
  if (stepped) headers_ += bytes_per_entry;
}

std::uint64_t Untaken::left_since(Mark& mark, bool passed, std::uint64_t bytes) const {
  if (passed) mark = {parts_.gate.released(), bytes, headers_};
  return bytes - mark.bytes + headers_ - mark.headers;
}

std::uint64_t Untaken::left_on(std::span<const Channel> channels, Mark& mark, bool passed,
                               Fillers& writers) const {
  std::uint64_t bytes = 0;
  for (const Channel channel : channels) bytes += emitted_[channel];
  const std::uint64_t left = left_since(mark, passed, bytes);
  for (const Channel channel : channels)
    writers.charge_channel(channel, share_of_untaken(bytes - mark.bytes, emitted_[channel], bytes));
  return left;
}

std::uint64_t Untaken::left_by_sinks(Fillers& writers) {
  const std::uint64_t bytes = std::reduce(for_sinks_.begin(), for_sinks_.end());
  const std::uint64_t left = left_since(sinks_, parts_.tables.sinks_done >= sinks_.index, bytes);
  for (const history::SinkPlace& place : parts_.tables.sink_places.behind) {
    if (place.cursor.index <= sinks_.index)
      writers.charge_federate(place.sink,
                              share_of_untaken(bytes - sinks_.bytes, for_sinks_[place.sink], bytes));
  }
  return left;
}

std::uint64_t Untaken::most(Duration now, Fillers& writers) {
  std::uint64_t most = left_by_sinks(writers);
  std::vector<Channel> channels;
  for (const SubscriberOutputs& outputs : parts_.tables.durables) {
    channels.clear();
    for (const std::uint32_t each : outputs) channels.push_back(parts_.spec.subscribers[each].channel);
    Mark& mark = subscribers_[outputs.front()];
    const bool passed = parts_.tables.subscribers[outputs.front()].index > mark.index;
    most = std::max(most, left_on(channels, mark, passed, writers));
  }
  for (std::size_t at = 0; at < links_.size(); ++at) {
    const link::Outbound& link = exports_.links()[at];
    const std::uint64_t left =
        left_on(link.spec().channels, links_[at], link.delivered(links_[at].index), writers);
    if (!link.receiver_full(now).value_or(link::Full{}).holds_link) most = std::max(most, left);
  }
  return most;
}

}  // namespace tw::shard

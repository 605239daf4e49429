#include "shard/serve/reading.hpp"

#include <algorithm>

#include "history/batch.hpp"

namespace tw::shard {

bool are_outputs(const std::vector<Channel>& channels, const ShardSpec& spec) {
  return std::ranges::all_of(channels, [&](Channel channel) { return channel < spec.own_channels(); });
}

Reading::Reading(std::vector<Channel> channels, const ShardSpec& spec)
    : channels_(std::move(channels)), wanted_(spec.own_channels()) {
  for (const Channel channel : channels_) wanted_[channel] = true;
}

bool Reading::take(const storage::Entry& entry, std::optional<Index> kept_from, Bookmark& place,
                   protocol::MessagesWriter& messages) const {
  const bool is_whole = !entry.thin || (kept_from && entry.index >= *kept_from);
  if (!place.seeking && (!is_whole || entry.index != place.cursor.index)) return false;
  if (is_whole) {
    place.seeking = false;
    std::uint32_t taken = 0;
    history::scan_batch(*entry.payload, [&](const history::Emit& emit) {
      if (emit.channel < wanted_.size() && wanted_[emit.channel] && ++taken > place.cursor.taken)
        messages.add(emit.channel, emit.tag, emit.payload, {entry.index, taken});
    });
  }
  place.cursor = {entry.index + 1};
  return true;
}

Bytes Reading::filter(ByteView batch) const {
  const history::BatchHeader header = history::take_header(batch);
  history::Writer kept;
  history::scan_records(batch, [&](const history::Emit& emit) {
    if (wanted_[emit.channel]) kept.emit(emit.channel, emit.tag, emit.payload);
  });
  return kept.seal(header);
}

Fetched lend_messages(const Fetch& question, const ShardSpec& spec, storage::Log& log, Index committed,
                      const Quantum& quantum) {
  const std::vector<Channel>& channels = std::get<ForMessages>(question.use).channels;
  if (!are_outputs(channels, spec)) throw DecodeError("a fetch names an output that the shard does not have");
  const Reading reading{channels, spec};
  return read_range(question, log, committed, quantum,
                    [&](const Bytes& batch) { return reading.filter(batch); });
}

}  // namespace tw::shard

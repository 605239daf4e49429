#include "shard/serve/reading.hpp"

#include <algorithm>

#include "history/batch.hpp"

namespace tw::shard {
namespace {

constexpr std::size_t bytes_per_call = 256 * std::size_t{1024};

}  // namespace

bool are_outputs(const std::vector<Channel>& channels, const ShardSpec& spec) {
  return std::ranges::all_of(channels, [&](Channel channel) { return channel < spec.own_channels(); });
}

Reading::Reading(std::vector<Channel> channels, const ShardSpec& spec)
    : channels_(std::move(channels)), wanted_(spec.own_channels()) {
  for (const Channel channel : channels_) wanted_[channel] = true;
}

Reading::Progress Reading::collect(storage::Log& log, Index last, std::optional<Index> kept_from,
                                   Bookmark& place, std::vector<protocol::Message>& messages) {
  history::Cursor& cursor = place.cursor;
  if (place.seeking) cursor.index = std::max(cursor.index, log.first());
  for (std::size_t bytes = 0; cursor.index <= last;) {
    if (bytes >= bytes_per_call) return Progress::more;
    const Index index = cursor.index;
    if (index < log.first()) return Progress::lost;
    const std::optional<storage::Entry> entry = log.read(index);
    if (!entry) break;
    bytes += entry->payload->size();
    scanned_bytes_ += entry->payload->size();
    if (!entry->thin || (kept_from && index >= *kept_from)) {
      place.seeking = false;
      std::uint32_t taken = 0;
      history::scan_batch(*entry->payload, [&](const history::Emit& emit) {
        if (!wanted_[emit.channel] || ++taken <= cursor.taken) return;
        messages.push_back({emit.channel, emit.tag, copy_of(emit.payload), {index, taken}});
      });
    } else if (!place.seeking) {
      return Progress::lost;
    }
    cursor = {index + 1};
  }
  return Progress::waiting;
}

}  // namespace tw::shard

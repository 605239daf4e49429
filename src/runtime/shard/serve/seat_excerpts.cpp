#include "shard/serve/seat_excerpts.hpp"

namespace tw::shard {
namespace {

constexpr std::size_t most_excerpt_bytes = std::size_t{32} << 20U;
constexpr Duration between_excerpt_reviews = std::chrono::milliseconds{500};

std::size_t size_of(const SeatExcerpts::Excerpt& excerpt) {
  return 2 * sizeof excerpt + excerpt.payloads.capacity() +
         excerpt.messages.capacity() * sizeof(SeatExcerpts::Excerpt::Message);
}

}  // namespace

void SeatExcerpts::keep(std::span<const Channel> channels) {
  for (const Channel channel : channels) {
    if (kept_[channel]) continue;
    const FederateSpec& writer = spec_.federates[spec_.writer_of(channel)];
    const Channel place = channel - writer.outputs.front().first_channel;
    for (const FederateSpec& other : spec_.federates) {
      if (!other.seat || other.type != writer.type) continue;
      if (const Channel same = other.outputs.front().first_channel + place; same < kept_.size())
        kept_[same] = true;
    }
    excerpts_.clear();
    bytes_ = 0;
  }
}

const SeatExcerpts::Excerpt* SeatExcerpts::of(Index index, std::uint64_t& scanned) {
  was_asked_ = true;
  if (const auto known = excerpts_.find(index); known != excerpts_.end()) return &known->second;
  const std::optional<storage::Entry> entry = index >= log_.first() ? log_.read(index) : std::nullopt;
  if (!entry || entry->thin) return nullptr;
  scanned += entry->payload->size();
  while (bytes_ > most_excerpt_bytes) bytes_ -= size_of(excerpts_.extract(excerpts_.begin()).mapped());
  Excerpt& excerpt = excerpts_[index];
  ByteView batch = *entry->payload;
  excerpt.sealed = history::take_header(batch).sealed;
  history::scan_batch(*entry->payload, [&](const history::Emit& emit) {
    if (!kept_[emit.channel]) return;
    excerpt.messages.push_back(
        {emit.channel, static_cast<std::uint32_t>(emit.payload.size()), excerpt.payloads.size(), emit.tag});
    append(excerpt.payloads, emit.payload);
  });
  bytes_ += size_of(excerpt);
  return &excerpt;
}

void SeatExcerpts::review(Duration now) {
  if (now < review_at_) return;
  review_at_ = now + between_excerpt_reviews;
  if (std::exchange(was_asked_, false)) return;
  excerpts_.clear();
  bytes_ = 0;
}

}  // namespace tw::shard

#include "black_box/playback.hpp"

namespace tw::black_box {
namespace {

Members without(const Members& all, const Members& some) {
  Members rest;
  std::ranges::set_difference(all, some, std::back_inserter(rest));
  return rest;
}

Members joined(const Members& some, const Members& more) {
  Members all;
  std::ranges::set_union(some, more, std::back_inserter(all));
  return all;
}

}  // namespace

Playback::Playback(const std::vector<const Source*>& sources, Wanted wanted,
                   std::function<void(const std::string&)> warn)
    : wanted_(std::move(wanted)),
      warn_(std::move(warn)),
      federates_(wanted_.regardless),
      reached_(wanted_.began) {
  for (const Source* source : sources) {
    try {
      take(*source, source->ask(wanted_.blocks));
    } catch (const std::runtime_error& error) {
      warn_(fmt::format("{}: {}", source->name, error.what()));
    }
  }
}

void Playback::take(const Source& source, Offers offers) {
  has_recorded_ |= offers.has_recorded;
  reaches_present_ |= offers.reaches_present;
  for (Offer& offer : offers.blocks) {
    for (const std::uint32_t seat : offer.held) {
      if (!std::ranges::binary_search(wanted_.blocks.federates, seat)) continue;
      federates_ = joined(federates_, {seat});
      seated_[offer.sealed.to] = offer.sealed.from;
    }
    const Members& choice = *choices_.insert(offers.choices.at(offer.choice)).first;
    const Index first = offer.first;
    candidates_.emplace(first, Candidate{std::move(offer), &source, &choice});
  }
}

std::optional<Playback::Candidate> Playback::next_candidate() {
  // The one with most federates, and then one that spares a node's log.
  const auto merit = [](const Candidate& each) {
    return std::pair{each.federates->size(), !each.offer.file.empty()};
  };
  auto best = candidates_.end();
  for (auto each = candidates_.begin(); each != candidates_.end();) {
    if (each->second.offer.last < next_) {
      each = candidates_.erase(each);
      continue;
    }
    if (best != candidates_.end() && each->first > std::max(next_, best->first)) break;
    if (best == candidates_.end() || merit(each->second) > merit(best->second)) best = each;
    ++each;
  }
  if (best == candidates_.end()) return std::nullopt;
  return std::move(candidates_.extract(best).mapped());
}

bool Playback::is_needed(const Offer& offer) const {
  if (offer.sealed.from > wanted_.blocks.span.to && offer.first > next_) return false;
  const WallSpan near = offer.sealed.widened(two_rounds);
  const auto seat = seated_.lower_bound(near.from);
  return !wanted_.regardless.empty() || (seat != seated_.end() && seat->second <= near.to);
}

bool Playback::play(const Listener& listener) {
  const FindBlocks& asked = wanted_.blocks;
  if (!batches_.empty() && reached_ <= asked.span.to) {
    reached_ = WallTime{asked.generation.origin_ns} + header_of(batches_.front()).sealed;
    listener.entry({.index = next_++, .payload = std::make_shared<const Bytes>(std::move(batches_.front()))});
    batches_.pop_front();
    return true;
  }
  const std::optional<Candidate> block = reached_ > asked.span.to ? std::nullopt : next_candidate();
  if (!block) {
    if (!unrecorded_.federates.empty()) tell_of(unrecorded_, listener);
    if (!reaches_present_) tell_of({asked.shard, {reached_, wanted_.ended}}, listener);
    return false;
  }
  const Offer& offer = block->offer;
  std::vector<Bytes> batches;
  try {
    if (is_needed(offer))
      batches = block->source->ask(GetBlock{asked.generation, asked.shard, offer, federates_});
  } catch (const std::runtime_error& error) {
    warn_(fmt::format("{}: {}", block->source->name, error.what()));
    return true;
  }
  if (batches.empty() && is_needed(offer)) return true;
  begin(*block, listener);
  next_ = std::max(next_, offer.first);
  for (Index place = next_ - offer.first; place < batches.size(); ++place)
    batches_.push_back(std::move(batches[place]));
  if (batches_.empty()) {
    next_ = offer.last + 1;
    reached_ = offer.sealed.to;
  }
  return true;
}

void Playback::begin(const Candidate& block, const Listener& listener) {
  const ShardId shard = wanted_.blocks.shard;
  const WallSpan span = block.offer.sealed;
  if (block.offer.first > next_) tell_of({shard, {reached_, span.from}}, listener);

  Members unrecorded = wanted_.are_named ? without(wanted_.regardless, *block.federates) : Members{};
  if (unrecorded != unrecorded_.federates) {
    if (!unrecorded_.federates.empty()) tell_of(unrecorded_, listener);
    unrecorded_ = {shard, span, std::move(unrecorded)};
  }
  unrecorded_.span.to = span.to;

  listener.left_out(without(federates_, *block.federates));
}

void Playback::tell_of(const Lack& lack, const Listener& listener) const {
  const WallSpan span = wanted_.blocks.span;
  if (lack.span.from < lack.span.to && lack.span.overlaps(span) && (has_recorded_ || !federates_.empty()))
    listener.lack(
        {lack.shard, {std::max(lack.span.from, span.from), std::min(lack.span.to, span.to)}, lack.federates});
}

}  // namespace tw::black_box

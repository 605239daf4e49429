#include "black_box/playback.hpp"

namespace tw::black_box {

Playback::Playback(std::vector<const Source*> sources, Wanted wanted,
                   std::function<void(const std::string&)> warn)
    : sources_(std::move(sources)),
      wanted_(std::move(wanted)),
      warn_(std::move(warn)),
      federates_(wanted_.regardless),
      reached_(wanted_.began) {
  for (const Source* source : sources_) reaches_present_ |= ask(*source, wanted_.blocks);
  Members offered;
  for (const Members& choice : choices_) offered = joined(offered, choice);
  expected_ = wanted_.are_named ? wanted_.regardless : in_both(wanted_.regardless, offered);

  Members seats;
  const auto is_seat = [&](const history::Straggler& each) {
    return std::ranges::binary_search(seats, each.federate);
  };
  for (const auto& [first, candidate] : candidates_) {
    const Offer& offer = candidate.offer;
    last_ = std::max(last_, offer.last);
    // No snapshot tells who holds a straggler's seat.
    bool is_seated = std::ranges::any_of(offer.stragglers, is_seat);
    for (const std::uint32_t seat : offer.held) {
      if (!std::ranges::binary_search(wanted_.blocks.federates, seat)) continue;
      seats = joined(seats, {seat});
      is_seated = true;
    }
    if (is_seated) seated_[offer.sealed.to] = offer.sealed.from;
  }
  federates_ = joined(federates_, seats);
}

bool Playback::ask(const Source& source, const FindBlocks& blocks) {
  Offers offers;
  try {
    offers = source.ask(blocks);
  } catch (const std::runtime_error& error) {
    warn_(fmt::format("{}: {}", source.name, error.what()));
    return false;
  }
  for (const std::string& file : offers.damaged) warn_(fmt::format("{}: {} is damaged", source.name, file));
  has_recorded_ |= offers.has_recorded;
  std::erase_if(candidates_, [&](const auto& each) {
    return each.second.source == &source && each.second.offer.sealed.from >= blocks.span.from;
  });
  for (Offer& offer : offers.blocks) {
    const Members& choice = *choices_.insert(offers.choices.at(offer.choice)).first;
    const Index first = offer.first;
    candidates_.emplace(first, Candidate{std::move(offer), &source, &choice});
  }
  return offers.reaches_present;
}

void Playback::make_up_for(const Candidate& lost, bool source_answers) {
  lost_until_ = std::max(lost_until_, lost.offer.sealed.to);
  expected_ = joined(expected_, in_both(federates_, *lost.federates));
  // What was only in a log may be in a black box by now, or with a new leader.
  if (!lost.offer.file.empty() || std::exchange(asked_again_at_, next_) == next_) return;
  FindBlocks rest = wanted_.blocks;
  rest.span.from = std::clamp(lost.offer.sealed.from, rest.span.from, rest.span.to);
  for (const Source* source : sources_) {
    if (source_answers || source != lost.source) ask(*source, rest);
  }
}

std::optional<Playback::Candidate> Playback::next_candidate() {
  // The one with most federates, and then one that spares a node's log.
  const auto merit = [](const Candidate& each) {
    return std::pair{each.federates->size(), !each.offer.file.empty()};
  };
  auto best = candidates_.end();
  for (auto each = candidates_.begin(); each != candidates_.end();) {
    if (std::min(each->second.offer.last, last_) < std::max(each->first, next_)) {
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

Index Playback::last_to_play(const Candidate& block) const {
  const Index last = std::min(block.offer.last, last_);
  for (auto each = candidates_.upper_bound(next_); each != candidates_.end() && each->first <= last; ++each) {
    if (each->second.federates->size() > block.federates->size()) return each->first - 1;
  }
  return last;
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
    unrecorded_.span.to = reached_;
    listener.entry({.index = next_++, .payload = std::make_shared<const Bytes>(std::move(batches_.front()))});
    batches_.pop_front();
    return true;
  }
  const std::optional<Candidate> block = reached_ > asked.span.to ? std::nullopt : next_candidate();
  if (!block) {
    if (!unrecorded_.federates.empty()) tell_of(unrecorded_, listener);
    if (!reaches_present_ || next_ <= last_)
      tell_of({asked.shard, {reached_, std::max(wanted_.ended, lost_until_)}}, listener);
    return false;
  }
  const Offer& offer = block->offer;
  std::vector<Bytes> batches;
  try {
    if (is_needed(offer))
      batches = block->source->ask(GetBlock{asked.generation, asked.shard, offer, federates_});
  } catch (const std::runtime_error& error) {
    warn_(fmt::format("{}: {}", block->source->name, error.what()));
    make_up_for(*block, false);
    return true;
  }
  if (batches.empty() && is_needed(offer)) {
    make_up_for(*block, true);
    return true;
  }
  begin(*block, listener);
  next_ = std::max(next_, offer.first);
  const Index last = last_to_play(*block);
  if (last < offer.last) candidates_.emplace(offer.first, *block);
  for (Index place = next_ - offer.first; place < batches.size() && offer.first + place <= last; ++place)
    batches_.push_back(std::move(batches[place]));
  if (batches_.empty()) {
    next_ = offer.last + 1;
    reached_ = offer.sealed.to;
  }
  return true;
}

void Playback::ran_until(WallTime end, const Listener& listener) const {
  if (has_recorded_ || reaches_present_ || !wanted_.are_named) return;
  tell_of({wanted_.blocks.shard, {std::max({reached_, wanted_.ended, lost_until_}), end}}, listener);
}

void Playback::begin(const Candidate& block, const Listener& listener) {
  const ShardId shard = wanted_.blocks.shard;
  const WallSpan span = block.offer.sealed;
  if (block.offer.first > next_) tell_of({shard, {reached_, span.from}}, listener);

  Members unrecorded = without(expected_, *block.federates);
  if (unrecorded != unrecorded_.federates) {
    if (!unrecorded_.federates.empty()) tell_of(unrecorded_, listener);
    unrecorded_ = {shard, {std::min(reached_, span.to), span.to}, std::move(unrecorded)};
  }
  unrecorded_.span.to = span.to;

  listener.left_out(without(federates_, *block.federates));
}

void Playback::tell_of(const Lack& lack, const Listener& listener) const {
  const WallSpan span = wanted_.blocks.span;
  if (lack.span.from < lack.span.to && lack.span.overlaps(span))
    listener.lack(
        {lack.shard, {std::max(lack.span.from, span.from), std::min(lack.span.to, span.to)}, lack.federates});
}

}  // namespace tw::black_box

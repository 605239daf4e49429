#include "audit/kept_incidents.hpp"

#include <limits>

#include "storage/segment.hpp"

namespace tw::audit {
namespace {

std::uint64_t total_of(const history::Evicted& evicted) {
  std::uint64_t total = 0;
  for (const history::InputCount& count : evicted.counts) total += count.timeouts + count.tardy;
  return total;
}

}  // namespace

std::optional<std::string> KeptIncidents::add(storage::LogReader pages, CarriedRecords* inherited) {
  std::optional<std::string> damage;
  std::uint64_t bytes = 0;
  history::IncidentPage& last = last_pages_.emplace_back();
  for (Index index = pages.first(); index <= pages.last(); ++index) {
    try {
      if (pages.position() != index) pages.seek(index);
      const SharedBytes payload = pages.next().value().payload;
      auto page = history::read_page(*payload);
      bytes += storage::record_bytes(payload->size());
      oldest_page_ = std::min(oldest_page_, page.written);
      if (page.evicted && total_of(*page.evicted) > total_of(evicted_)) evicted_ = std::move(*page.evicted);
      last = {page.written, page.through, std::move(page.missing)};
      for (history::Excerpt& excerpt : page.excerpts) {
        if (!history::is_carried_piece(excerpt)) {
          add(std::move(excerpt));
        } else if (inherited != nullptr) {
          inherited->add(excerpt);
        }
      }
    } catch (const storage::Trimmed&) {
      index = std::max(index, pages.first() - 1);
    } catch (const storage::Damaged& error) {
      if (!damage) damage = error.what();
    }
  }
  if (pages.first() > 1) fullest_pruned_ = std::max(fullest_pruned_, bytes);
  return damage;
}

std::optional<Time> KeptIncidents::crowded_out_before(std::uint64_t quota_bytes) const {
  return crowds(fullest_pruned_, quota_bytes) ? std::optional{oldest_page_} : std::nullopt;
}

std::optional<Time> KeptIncidents::never_kept_before(Duration retention) const {
  if (never_kept_before_ && later_by(*never_kept_before_, retention) < last_sealed_) return std::nullopt;
  return never_kept_before_;
}

bool KeptIncidents::no_copy_saw(Index index) const {
  const auto holds_it = [&](history::EntryRange range) {
    return range.first <= index && index <= range.last;
  };
  const auto saw = [&](const history::IncidentPage& page) {
    return index <= page.through && std::ranges::none_of(page.missing, holds_it);
  };
  return !last_pages_.empty() && std::ranges::none_of(last_pages_, saw);
}

void KeptIncidents::add(history::Excerpt excerpt) {
  history::Excerpt& known = excerpts_[excerpt.index];
  if (!known.before) known = std::move(excerpt);
}

void KeptIncidents::feed(const storage::Entry& entry, const Consumer& consume) {
  if (pass_excerpts_through(entry.index, consume) != entry.index) pass(entry, consume);
}

void KeptIncidents::finish(const Consumer& consume) {
  pass_excerpts_through(std::numeric_limits<Index>::max(), consume);
}

Index KeptIncidents::pass_excerpts_through(Index last, const Consumer& consume) {
  while (!excerpts_.empty() && excerpts_.begin()->first <= last) {
    auto [index, before, batch] = std::move(excerpts_.extract(excerpts_.begin()).mapped());
    // A takeover is dated from the last entry of the leader before.
    if (before && index > passed_ + 1) {
      pass({.index = index - 1, .thin = true, .payload = std::make_shared<const Bytes>(to_bytes(*before))},
           consume);
    }
    pass({.index = index, .payload = std::make_shared<const Bytes>(std::move(batch))}, consume);
  }
  return passed_;
}

void KeptIncidents::extend_hole(Time until) {
  if (!std::exchange(in_hole_, true)) holes_.push_back({last_whole_});
  holes_.back().until = until;
}

void KeptIncidents::pass(const storage::Entry& entry, const Consumer& consume) {
  ByteView records = *entry.payload;
  const history::BatchHeader header = history::take_header(records);
  const bool shown = header.noted == entry.index && !entry.thin;
  // Of the entry before one that is shown, nothing says whether it had records.
  const Index previous = shown ? entry.index - 1 : header.noted;
  const bool follows_unseen = previous > passed_ && no_copy_saw(previous);
  if (passed_ == 0) lacks_its_beginning_ = !shown && header.noted > 0;
  if (follows_unseen && noted_ == 0) never_kept_before_ = header.sealed;
  last_sealed_ = header.sealed;
  if (shown) {
    if (follows_unseen && noted_ > 0) extend_hole(header.sealed);
    noted_ = header.noted;
    last_whole_ = header.sealed;
    in_hole_ = false;
  } else if (noted_ > 0 && header.noted > noted_) {
    noted_ = header.noted;
    extend_hole(header.sealed);
  }
  passed_ = entry.index;
  // A thin entry may still have some records of a federate that was behind.
  consume(entry);
}

}  // namespace tw::audit

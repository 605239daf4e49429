#include "shard/incidents/incident_pruner.hpp"

#include "storage/segment.hpp"

namespace tw::shard {

void IncidentPruner::resume(Index page, history::Evicted evicted) {
  evicted_in_ = page;
  written_through_ = evicted.through_page;
  evicted_ = std::move(evicted);
}

bool IncidentPruner::prune(storage::Log& pages, Duration kept_for, std::uint64_t most_bytes, Time now) {
  for (; !doomed_.empty() && doomed_.front().index < pages.first(); doomed_.pop_front())
    doomed_bytes_ -= doomed_.front().bytes;
  const auto is_young = [&](Time written) { return later_by(written, kept_for) > now; };
  const auto too_large = [&] { return pages.stored_bytes() > doomed_bytes_ + most_bytes; };
  bool early = false;
  // The last page stays, since it says where to go on.
  for (oldest_ = std::max(oldest_, pages.first());
       oldest_ < pages.synced() && (!oldest_time_ || !is_young(*oldest_time_) || too_large()); ++oldest_) {
    const std::optional<storage::Entry> entry = pages.read(oldest_);
    if (!entry) break;
    const history::IncidentPage page = history::read_page(*entry->payload);
    oldest_time_ = page.written;
    const bool is_counted = oldest_ <= evicted_.through_page;
    if (is_young(page.written) && !too_large() && !is_counted) break;
    oldest_time_.reset();
    const std::uint64_t bytes = storage::record_bytes(entry->payload->size());
    doomed_bytes_ += doomed_.emplace_back(Doomed{oldest_, bytes, page.written}).bytes;
    if (is_counted || !is_young(page.written)) continue;
    early = true;
    if (!evicted_.counts.empty() && !is_young(evicted_.until)) evicted_ = {};
    for (const history::Excerpt& excerpt : page.excerpts) evicted_.add(excerpt);
    evicted_.through_page = oldest_;
    uncounted_bytes_ += bytes;
  }
  if (evicted_in_ <= pages.synced()) synced_through_ = written_through_;
  const auto needed = std::ranges::partition_point(
      doomed_, [&](const Doomed& page) { return page.index <= synced_through_ || !is_young(page.written); });
  pages.trim_before(needed == doomed_.end() ? oldest_ : needed->index);
  return early;
}

void IncidentPruner::complete(history::IncidentPage& page, Index index) {
  const bool frees_enough = uncounted_bytes_ > 2 * evicted_.counts.size() * sizeof(history::InputCount);
  if (frees_enough && synced_through_ == written_through_) {
    page.evicted = evicted_;
    evicted_in_ = index;
    written_through_ = evicted_.through_page;
    uncounted_bytes_ = 0;
  }
  page.evicted_in = evicted_in_;
}

}  // namespace tw::shard

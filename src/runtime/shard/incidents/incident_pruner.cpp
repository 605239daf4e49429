#include "shard/incidents/incident_pruner.hpp"

#include "storage/segment.hpp"
#include "tagwarden/codec.hpp"

namespace tw::shard {

bool IncidentPruner::prune(storage::Log& pages, const Retention& retention, Time now) {
  for (; !doomed_.empty() && doomed_.front().index < pages.first(); doomed_.pop_front())
    doomed_bytes_ -= doomed_.front().bytes;
  // The last quarter is for the segment that is partly doomed, the spare, and files that await recycling.
  const auto too_large = [&] {
    return pages.stored_bytes() > doomed_bytes_ + retention.incident_quota_bytes / 4 * 3;
  };
  const auto is_young = [&] { return oldest_time_ && later_by(*oldest_time_, retention.incidents) > now; };
  bool early = false;
  // The last page stays, since it says where to go on.
  for (oldest_ = std::max(oldest_, pages.first()); oldest_ < pages.synced() && (!is_young() || too_large());
       ++oldest_) {
    const std::optional<storage::Entry> page = pages.read(oldest_);
    if (!page) break;
    ByteView front = *page->payload;
    oldest_time_ = from_bytes<Time>(take(front, sizeof(Time)));
    if (is_young() && !too_large()) break;
    early |= is_young();
    oldest_time_.reset();
    doomed_bytes_ +=
        doomed_.emplace_back(Doomed{oldest_, storage::record_bytes(page->payload->size())}).bytes;
  }
  pages.trim_before(oldest_);
  return early;
}

}  // namespace tw::shard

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
  bool early = false;
  // The last page stays, since it says where to go on.
  for (oldest_ = std::max(oldest_, pages.first());
       oldest_ < pages.synced() && (oldest_expires_ <= now || too_large()); ++oldest_) {
    const std::optional<storage::Entry> page = pages.read(oldest_);
    if (!page) break;
    ByteView front = *page->payload;
    oldest_expires_ = later_by(from_bytes<Time>(take(front, sizeof(Time))), retention.incidents);
    if (oldest_expires_ > now && !too_large()) break;
    early |= std::exchange(oldest_expires_, Time::min()) > now;
    doomed_bytes_ +=
        doomed_.emplace_back(Doomed{oldest_, storage::record_bytes(page->payload->size())}).bytes;
  }
  pages.trim_before(oldest_);
  return early;
}

}  // namespace tw::shard

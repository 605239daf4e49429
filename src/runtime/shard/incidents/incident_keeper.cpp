#include "shard/incidents/incident_keeper.hpp"

#include <limits>

#include "shard/retain/room.hpp"
#include "storage/repairs.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t scan_bytes_per_poll = 512 * std::size_t{1024};
constexpr std::uint64_t largest_page_bytes = 128 * std::uint64_t{1024};
constexpr Duration between_pages = 200ms;
constexpr Duration between_reopenings = 1s;
/// A storm fills pages faster than a busy disk syncs them one by one.
constexpr Index most_unsynced_pages = 16;
constexpr Index longest_stride = Index{1} << 20U;
constexpr std::size_t most_missing_ranges = 32;
constexpr std::uint64_t most_bytes_left_free = std::uint64_t{16} << 20U;
constexpr std::uint64_t left_free_per_kept_byte = 8;

}  // namespace

IncidentKeeper::IncidentKeeper(const ShardSpec& spec, WorkerAddress self, IncidentStore* store,
                               storage::Log& log, HostClock& clock, Network& network, Observer& observer)
    : spec_(spec), store_(store), log_(log), clock_(clock), network_(network), observer_(observer) {
  for (const WorkerAddress copy : spec.copies) {
    if (copy != self) lenders_.emplace_back(copy);
  }
}

void IncidentKeeper::replace_peer(WorkerAddress former, WorkerAddress holder) {
  const auto lender = std::ranges::find(lenders_, former, &Lender::address);
  if (lender == lenders_.end()) return;
  *lender = Lender{holder};
  if (!place_.missing.empty()) lender->start_over();
}

bool IncidentKeeper::poll(Index committed, Duration kept_for) {
  // Commits that are slow would otherwise come from the disk, and be slower for it. This serves sinks too.
  log_.keep_cached_from(store_ != nullptr ? place_.next : committed + 1);
  if (store_ == nullptr) return false;
  storage::Log& pages = store_->log();
  pages.poll();
  if (pages.failure()) return handle_failure(), false;
  if (std::exchange(reopen_at_, std::nullopt)) failure_.clear();
  if (!place_.loaded && !load()) return false;
  while (!place_.unsynced.empty() && place_.unsynced.front().page <= pages.synced())
    place_.unsynced.pop_front();

  const bool more = scan(std::min(committed, log_.last()));
  if (!place_.unwritten.empty()) write_page();
  if (!place_.missing.empty()) borrow();
  // No peer may have borne this host's clock out yet. A time in the log is one that the shard has gone by.
  const Time now = std::min(clock_.watch().local(), place_.before ? place_.before->sealed : Time::min() / 2);
  if (place_.pruner.prune(pages, kept_for, most_bytes(), now) && !std::exchange(overflowed_, true)) {
    observer_.warn(
        spec_,
        fmt::format("its timeout and tardy records have filled {}, so only counts are left of the oldest",
                    crowded_at_ ? "the room on its disk" : "retention.incident_quota"));
  }
  return more;
}

// Each copy cuts its own pages, so none can be mended in place. An only copy keeps those that it can read.
void IncidentKeeper::scrub() {
  if (store_ != nullptr && !reopen_at_ && !lenders_.empty()) store_->log().repairs()->scrub();
}

void IncidentKeeper::handle_failure() {
  std::string reason = store_->log().failure().value();
  try {
    if (store_->log().damaged()) {
      store_->start_afresh();
      place_ = {};
      return observer_.warn(spec_, reason + ". That incident log is set aside, for other copies to refill");
    }
  } catch (const Error& error) {
    reason = error.what();
  }
  if (store_->may_reopen()) return await_end_of_shortage(reason);
  store_ = nullptr;
  failure_ = reason;
  observer_.warn(spec_, reason + ". Until a restart, this copy keeps incidents only for the replay window");
}

// Its unsynced pages may be gone. With no place it keeps the whole log, from which they are made again.
void IncidentKeeper::await_end_of_shortage(const std::string& reason) {
  const Duration now = clock_.source().monotonic();
  if (!reopen_at_) {
    place_ = {};
    failure_ = reason + ". It is opened again once that has passed";
    observer_.warn(spec_, failure_);
  } else if (now >= *reopen_at_) {
    store_->reopen();
  } else {
    return;
  }
  reopen_at_ = now + between_reopenings;
}

bool IncidentKeeper::load() {
  storage::Log& pages = store_->log();
  if (pages.last() >= pages.first()) {
    const std::optional<storage::Entry> last = pages.read(pages.last());
    if (!last) return false;
    const auto page = history::read_page(*last->payload);
    if (page.evicted_in >= pages.first()) {
      const std::optional<storage::Entry> counts = pages.read(page.evicted_in);
      if (!counts) return false;
      place_.pruner.resume(page.evicted_in, history::read_page(*counts->payload).evicted.value());
    }
    place_.next = page.through + 1;
    for (const auto [first, through] : page.missing) miss(first, through);
  }
  return place_.loaded = true;
}

// It gallops over calm stretches, which after a restart are on the disk and may be the whole log.
bool IncidentKeeper::scan(Index committed) {
  Index& next = place_.next;
  for (std::size_t bytes = 0; place_.unwritten_bytes < page_bytes();) {
    const Index first = std::max(next, log_.first());
    if (first > committed) break;
    if (bytes >= scan_bytes_per_poll) return true;
    const std::optional<storage::Entry> entry = log_.read(std::min(first + place_.stride - 1, committed));
    if (!entry) break;
    ByteView records = *entry->payload;
    const history::BatchHeader header = history::take_header(records);
    if (header.noted < next) {
      place_.stride = std::min(2 * place_.stride, longest_stride);
    } else if (entry->index > first) {
      place_.stride = (entry->index - first + 1) / 2;
      continue;
    } else if (header.noted < first || entry->thin) {
      miss(next, header.noted);
    } else {
      if (next < first) miss(next, first - 1);
      keep({first, next == first ? place_.before : std::nullopt, history::excerpt_of(*entry->payload)});
      place_.unwritten_from = place_.unwritten_from.value_or(first);
      bytes += entry->payload->size();
    }
    next = entry->index + 1;
    place_.before = header;
  }
  return false;
}

void IncidentKeeper::keep(history::Excerpt excerpt) {
  place_.unwritten_bytes += sizeof excerpt + excerpt.batch.size();
  place_.unwritten.push_back(std::move(excerpt));
}

void IncidentKeeper::miss(Index first, Index last) {
  EntrySet& missing = place_.missing;
  missing += entries(first, last);
  // Asking for too much costs only a second excerpt of the same entry.
  if (missing.iterative_size() > most_missing_ranges)
    missing += boost::icl::hull(*missing.begin(), *std::next(missing.begin()));
  for (Lender& lender : lenders_) lender.start_over();
}

// It leaves the last of a disk to the logs, but records that are small beside that endanger no commit. The
// last quarter of its room is for the segment that is partly doomed, the spare, and files that await
// recycling.
std::uint64_t IncidentKeeper::most_bytes() {
  const std::uint64_t quota = spec_.retention.incident_quota_bytes;
  const std::uint64_t stored = store_->log().stored_bytes();
  if (log_.free_bytes() >= std::min({quota / 4, most_bytes_left_free, left_free_per_kept_byte * stored})) {
    crowded_at_.reset();
    return quota / 4 * 3;
  }
  crowded_at_ = crowded_at_.value_or(stored);
  return std::clamp(*crowded_at_ / 4 * 3, allotted_to_incidents(spec_.retention) / 2, quota / 4 * 3);
}

// The files that a full disk leaves it are small.
std::uint64_t IncidentKeeper::page_bytes() const {
  return std::min(crowded_at_ ? largest_page_bytes / 16 : largest_page_bytes,
                  spec_.retention.incident_quota_bytes / 256);
}

bool IncidentKeeper::has_room() const {
  return reopen_at_ ? log_.free_bytes() >= Room::reserve : !store_->log().disk_full();
}

std::string IncidentKeeper::failure() const {
  if (store_ == nullptr || place_.unwritten.empty() || has_room()) return failure_;
  return "its disk is too full, so it keeps no more records until there is room";
}

void IncidentKeeper::write_page() {
  storage::Log& pages = store_->log();
  const Duration now = clock_.source().monotonic();
  const Index unsynced = pages.last() - pages.synced();
  const bool due = place_.unwritten_bytes >= page_bytes() ? unsynced < most_unsynced_pages
                                                          : now >= place_.write_at && unsynced == 0;
  if (!due || !has_room()) return;
  history::IncidentPage page{clock_.watch().local(), place_.next - 1, to_ranges(place_.missing),
                             std::exchange(place_.unwritten, {})};
  place_.pruner.complete(page, pages.last() + 1);
  pages.append({.index = pages.last() + 1, .payload = std::make_shared<const Bytes>(to_bytes(page))});
  place_.unwritten_bytes = 0;
  if (const auto from = std::exchange(place_.unwritten_from, std::nullopt))
    place_.unsynced.push_back({pages.last(), *from});
  place_.write_at = now + between_pages;
}

void IncidentKeeper::borrow() {
  if (place_.unwritten_bytes >= page_bytes()) return;
  for (Lender& lender : lenders_) {
    if (const std::optional<Index> page = lender.poll(clock_.source().monotonic())) {
      const Borrow question{to_ranges(place_.missing), *page};
      network_.send(lender.address(), to_other_copy(Envelope::Kind::borrow, spec_.id, question), nullptr);
    }
  }
}

void IncidentKeeper::on_peer_frame(WorkerAddress from, Envelope::Kind kind, ByteView message) {
  if (store_ == nullptr || !place_.loaded) return;
  if (kind == Envelope::Kind::borrow) {
    const Lent answer = lend(from_bytes<Borrow>(message), store_->log());
    return network_.send(from, to_other_copy(Envelope::Kind::lent, spec_.id, answer), nullptr);
  }
  auto answer = from_bytes<Lent>(message);
  std::ranges::find(lenders_, from, &Lender::address)->on_answer(answer, clock_.source().monotonic());
  for (history::Excerpt& excerpt : answer.excerpts) {
    const auto covered = entries(excerpt.covers_from(), excerpt.index);
    if (!boost::icl::intersects(place_.missing, covered)) continue;
    place_.missing -= covered;
    keep(std::move(excerpt));
    place_.borrowed_page = store_->log().last() + 1;
  }
}

bool IncidentKeeper::is_borrowing() const {
  if (store_ == nullptr || lenders_.empty()) return false;
  return !place_.loaded || place_.next < log_.first() || place_.borrowed_page > store_->log().synced() ||
         (!place_.missing.empty() && !std::ranges::all_of(lenders_, &Lender::is_done));
}

Index IncidentKeeper::needed_from() const {
  if (store_ == nullptr || !has_room()) return std::numeric_limits<Index>::max();
  return place_.unsynced.empty() ? place_.unwritten_from.value_or(place_.next) : place_.unsynced.front().from;
}

}  // namespace tw::shard

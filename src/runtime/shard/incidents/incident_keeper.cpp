#include "shard/incidents/incident_keeper.hpp"

#include <limits>

#include "shard/recover/round.hpp"
#include "storage/repairs.hpp"

namespace tw::shard {
namespace {

/// A storm fills pages faster than a busy disk syncs them one by one.
constexpr Index most_unsynced_pages = 16;
constexpr std::size_t most_missing_ranges = 32;
/// A lender may be a little behind with its own pages, or still borrowing them.
constexpr int passes = 3;
constexpr Index last_page = std::numeric_limits<Index>::max();

using EntrySet = boost::icl::interval_set<Index>;

EntrySet::interval_type entries(Index first, Index last) {
  return EntrySet::interval_type::closed(first, last);
}

std::vector<history::EntryRange> to_ranges(const EntrySet& set) {
  std::vector<history::EntryRange> ranges;
  for (const auto& range : set) ranges.push_back({boost::icl::first(range), boost::icl::last(range)});
  return ranges;
}

}  // namespace

IncidentKeeper::IncidentKeeper(const CopyContext& copy)
    : copy_(copy),
      store_(copy.options.incidents),
      page_bytes_(std::min(largest_page_bytes, copy.spec.retention.incident_quota_bytes / 256)) {
  for (const WorkerAddress other : other_copies(copy.spec, copy.self.node)) lenders_.push_back({other});
}

bool IncidentKeeper::poll(Index committed, const Quantum& quantum) {
  // Commits that are slow would otherwise come from the disk, and be slower for it. This serves sinks too.
  copy_.log.keep_cached_from(store_ != nullptr ? place_.next : committed + 1);
  if (store_ == nullptr) return false;
  storage::Log& pages = store_->log();
  pages.poll();
  if (pages.failure()) return handle_failure(), false;
  if (!place_.loaded && !load()) return false;
  while (!place_.unsynced.empty() && place_.unsynced.front().page <= pages.synced())
    place_.unsynced.pop_front();

  const bool more = scan(std::min(committed, copy_.log.last()), quantum);
  if (!place_.unwritten.empty()) write_page();
  if (!place_.missing.empty()) borrow();
  if (place_.pruner.prune(pages, copy_.spec.retention, copy_.clock.watch().local()) &&
      !std::exchange(overflowed_, true)) {
    copy_.warn("its timeout and tardy records have filled retention.incident_quota, so the oldest go early");
  }
  return more;
}

// Each copy cuts its own pages, so none can be mended in place. An only copy keeps those that it can read.
void IncidentKeeper::scrub() {
  if (store_ != nullptr && !lenders_.empty()) store_->log().repairs()->scrub();
}

void IncidentKeeper::handle_failure() {
  std::string reason = store_->log().failure().value();
  try {
    if (store_->log().damaged()) {
      store_->start_afresh();
      place_ = {};
      return copy_.warn(reason + ". That incident log is set aside, for other copies to refill");
    }
  } catch (const Error& error) {
    reason = error.what();
  }
  store_ = nullptr;
  copy_.warn(reason + ". Until a restart, this copy keeps incidents only for the replay window");
}

bool IncidentKeeper::load() {
  storage::Log& pages = store_->log();
  if (pages.last() >= pages.first()) {
    const std::optional<storage::Entry> last = pages.read(pages.last());
    if (!last) return false;
    const auto page = from_bytes<history::IncidentPage>(*last->payload);
    place_.next = page.through + 1;
    for (const auto [first, through] : page.missing) miss(first, through);
  }
  return place_.loaded = true;
}

// It gallops over calm stretches, which after a restart are on the disk and may be the whole log.
bool IncidentKeeper::scan(Index committed, const Quantum& quantum) {
  Index& next = place_.next;
  while (place_.unwritten_bytes < page_bytes_) {
    const Index first = std::max(next, copy_.log.first());
    if (first > committed) break;
    const std::optional<storage::Entry> entry =
        copy_.log.read(std::min(first + place_.stride - 1, committed));
    if (!entry) break;
    const history::BatchHeader header = header_of(*entry);
    if (header.noted < next) {
      place_.stride = std::min(2 * place_.stride, committed);
    } else if (entry->index > first) {
      place_.stride = (entry->index - first + 1) / 2;
      continue;
    } else if (header.noted < first || entry->thin) {
      miss(next, header.noted);
    } else {
      if (next < first) miss(next, first - 1);
      keep({first, next == first ? place_.before : std::nullopt, history::excerpt_of(*entry->payload)});
      place_.unwritten_from = place_.unwritten_from.value_or(first);
    }
    next = entry->index + 1;
    place_.before = header;
    if (next <= committed && quantum.is_over()) return true;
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
  for (Lender& lender : lenders_) lender = {.address = lender.address, .passes_left = passes};
}

/// It leaves the last of a disk to the logs.
bool IncidentKeeper::has_room() const {
  return !store_->log().disk_full() && !copy_.log.disk_full() &&
         copy_.log.free_bytes() >= copy_.spec.retention.incident_quota_bytes / 4;
}

void IncidentKeeper::write_page() {
  storage::Log& pages = store_->log();
  const Duration now = copy_.monotonic();
  const Index unsynced = pages.last() - pages.synced();
  const bool due = place_.unwritten_bytes >= page_bytes_ ? unsynced < most_unsynced_pages
                                                         : now >= place_.write_at && unsynced == 0;
  if (!due || !has_room()) return;
  const history::IncidentPage page{copy_.clock.watch().local(), place_.next - 1, to_ranges(place_.missing),
                                   std::exchange(place_.unwritten, {})};
  pages.append({.index = pages.last() + 1, .payload = std::make_shared<const Bytes>(to_bytes(page))});
  place_.unwritten_bytes = 0;
  if (const auto from = std::exchange(place_.unwritten_from, std::nullopt))
    place_.unsynced.push_back({pages.last(), *from});
  place_.write_at = now + inspection_period;
}

void IncidentKeeper::borrow() {
  if (place_.unwritten_bytes >= page_bytes_) return;
  const Duration now = copy_.monotonic();
  for (Lender& lender : lenders_) {
    // One that is away may have the only excerpts.
    if (lender.fetcher.exhausted()) lender.fetcher = {{lender.address}, now + Fetcher::patience};
    if (lender.passes_left == 0 || !lender.fetcher.poll(now)) continue;
    const Fetch question{ForExcerpts{to_ranges(place_.missing)}, lender.page, last_page};
    copy_.send(lender.address, Envelope::Kind::fetch, question);
  }
}

std::optional<Fetched> IncidentKeeper::lend(const Fetch& question, const Quantum& quantum) {
  if (store_ == nullptr || !place_.loaded) return std::nullopt;
  EntrySet missing;
  for (const auto [first, last] : std::get<ForExcerpts>(question.use).missing)
    missing += entries(first, last);
  return read_range(question, store_->log(), last_page, quantum, [&](const Bytes& page) {
    auto excerpts = from_bytes<history::IncidentPage>(page).excerpts;
    std::erase_if(excerpts, [&](const auto& each) { return !boost::icl::contains(missing, each.index); });
    return to_bytes(excerpts);
  });
}

void IncidentKeeper::on_fetched(WorkerAddress from, const Fetched& answer) {
  if (store_ == nullptr || !place_.loaded) return;
  for (const Fetched::Item& page : answer.items) {
    for (history::Excerpt& excerpt : from_bytes<std::vector<history::Excerpt>>(page.payload)) {
      if (!boost::icl::contains(place_.missing, excerpt.index)) continue;
      place_.missing -= entries(excerpt.covers_from(), excerpt.index);
      keep(std::move(excerpt));
    }
  }
  Lender& lender = *std::ranges::find(lenders_, from, &Lender::address);
  const Duration now = copy_.monotonic();
  // Several questions may have been on their way, and their answers must not use up a pass each.
  if (lender.passes_left == 0 || answer.question.first != lender.page || now < lender.next_pass_at) return;
  if (answer.at_end) {
    lender = {from, {{from}, now + Fetcher::patience}, 0, lender.passes_left - 1, now + Fetcher::patience};
    return;
  }
  lender.page = answer.first + answer.items.size();
  lender.fetcher.on_answer(
      from, answer.items.empty() ? Fetcher::Outcome::none_yet : Fetcher::Outcome::progress, now);
}

Index IncidentKeeper::needed_from() const {
  if (store_ == nullptr || !has_room()) return std::numeric_limits<Index>::max();
  return place_.unsynced.empty() ? place_.unwritten_from.value_or(place_.next) : place_.unsynced.front().from;
}

}  // namespace tw::shard

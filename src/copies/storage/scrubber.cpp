#include "storage/scrubber.hpp"

#include "storage/blocks.hpp"
#include "storage/segment_reader.hpp"

namespace tw::storage {
namespace {

/// So that a small log is not read over and over: about ten seconds.
constexpr std::uint32_t fewest_calls_in_a_pass = 40;

}  // namespace

void Scrubber::scrub() {
  if (checking_) return;
  ++calls_in_pass_;
  if (checked_from_ <= log_.first()) {
    if (calls_in_pass_ < fewest_calls_in_a_pass) return;
    calls_in_pass_ = 0;
    checked_from_ = log_.synced() + 1;
  }
  checking_ = true;
  background_.post(JobLane::read, [this, end = std::min(checked_from_, log_.synced() + 1)] {
    background_.report(Scrubbed{check_before(end, options_.read_ahead_bytes)});
  });
}

Index Scrubber::check_before(Index end, std::uint64_t most_bytes) const {
  for (std::uint64_t bytes = 0; bytes < most_bytes;) {
    const std::optional<Place> place = catalog_.locate(end - 1);
    if (!place) return 0;
    background_.report(find_flaws(disk_, log_id_, *place));
    bytes += place->stretch_bytes();
    end = place->from.index;
  }
  return end;
}

void Scrubber::accept(const News& news) {
  if (news.scrubbed) {
    checking_ = false;
    checked_from_ = news.scrubbed->from;
  }
  for (const Mended& mended : news.mended) {
    const auto found = flaws_.find(mended.first);
    if (found == flaws_.end()) continue;
    found->second.damage.mending = false;
    if (mended.whole) flaws_.erase(found);
  }
  for (const Flaw& flaw : news.flaws) note(flaw);
  review();
}

// A file that was trimmed, cut or thinned while it was read may already have held something else.
void Scrubber::note(const Flaw& flaw) {
  const std::optional<Place> place = catalog_.locate(flaw.damage.first);
  if (!place || place->file != flaw.file) return;
  Flaw& known = flaws_[flaw.damage.first];
  if (known.damage.anchor || known.damage.mending) return;
  const bool awaited = known.damage.awaited;
  known = flaw;
  known.damage.awaited |= awaited;
}

void Scrubber::review() {
  for (auto each = flaws_.begin(); each != flaws_.end();) {
    Damage& damage = each->second.damage;
    const std::optional<Place> now = catalog_.locate(damage.first);
    const bool stays = now && now->file == each->second.file && damage.first >= log_.first() &&
                       damage.last <= std::min(now->last, log_.synced());
    if (stays) damage.segment_last = now->last;
    each = stays ? std::next(each) : flaws_.erase(each);
  }
}

std::vector<Damage> Scrubber::damage() const {
  std::vector<Damage> all;
  all.reserve(flaws_.size());
  for (const auto& [first, flaw] : flaws_) all.push_back(flaw.damage);
  return all;
}

bool Scrubber::is_in_doubt() const {
  return std::ranges::any_of(flaws_, [](const auto& flaw) { return flaw.second.damage.anchor.has_value(); });
}

bool Scrubber::hides(Index index) {
  const auto after = flaws_.upper_bound(index);
  if (after == flaws_.begin()) return false;
  Damage& damage = std::prev(after)->second.damage;
  return damage.covers(index) && (damage.awaited = true);
}

void Scrubber::mend(std::vector<Entry> entries) {
  const auto found = entries.empty() ? flaws_.end() : flaws_.find(entries.front().index);
  if (found == flaws_.end() || entries.back().index != found->second.damage.last) return;
  Flaw& flaw = found->second;
  std::uint64_t bytes = 0;
  for (const Entry& entry : entries) {
    if (!flaw.damage.anchor && entry.term != log_.term_at(entry.index)) return;
    bytes += record_bytes(entry.payload->size());
  }
  // An index and a term name one entry, but copies thin it differently. Only a cut leaves room to spare.
  if (bytes != flaw.damage.bytes && (bytes > flaw.damage.bytes || std::ranges::any_of(entries, &Entry::thin)))
    return;
  if (std::exchange(flaw.damage.mending, true)) return;
  background_.post(JobLane::sync, [this, flaw, entries = std::move(entries)] {
    Mended mended{flaw.damage.first, rewrite(flaw, entries)};
    if (mended.whole && flaw.damage.anchor) {
      for (const Entry& entry : entries)
        extend_runs(mended.runs, {entry.index, entry.term, entry.needed_from});
      for (const Run& run : mended.runs) catalog_.correct(run);
    }
    background_.report(std::move(mended));
  });
}

// Sound records in the same blocks get the bytes that they had, so a power loss here makes nothing worse.
bool Scrubber::rewrite(const Flaw& flaw, const std::vector<Entry>& entries) const {
  const std::optional<Place> place = catalog_.locate(flaw.damage.first);
  if (!place || place->file != flaw.file) return false;
  const auto file = disk_.open(flaw.file.name(), Access::write, Caching::direct);
  if (!file) return false;
  Bytes records;
  for (const Entry& entry : entries)
    put_record(entry, 0, flaw.file.seed(log_id_), [&](ByteView piece) { append(records, piece); });
  const std::uint64_t from = place->records_at + flaw.offset;
  try {
    Blocks blocks{*file, from, from + records.size(), disk_.block_bytes()};
    blocks.replace_by(records);
    blocks.write();

    SegmentReader reader{disk_, log_id_, flaw.file, records.size()};
    reader.go_to(*place);
    reader.go_to(SeekPoint{flaw.damage.first, flaw.offset});
    for (const Entry& entry : entries) reader.read(entry.index);
    return true;
  } catch (const DiskFull&) {
    return false;
  } catch (const Damaged&) {
    return false;
  }
}

void Scrubber::give_up(std::string reason) { background_.fail(Damaged{"{}", reason}); }

}  // namespace tw::storage

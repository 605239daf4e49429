#include "storage/scrubber.hpp"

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
  background_.post(Lane::read, [this, end = std::min(checked_from_, log_.synced() + 1)] {
    background_.report(Scrubbed{check_before(end, options_.read_ahead_bytes)});
  });
}

Index Scrubber::check_before(Index end, std::uint64_t most_bytes) const {
  for (std::uint64_t bytes = 0; bytes < most_bytes;) {
    const std::optional<Place> place = catalog_.locate(end - 1);
    if (!place) return 0;
    if (std::optional<Flaw> flaw = check(*place)) background_.report(std::move(*flaw));
    bytes += place->stretch_bytes();
    end = place->from.index;
  }
  return end;
}

std::optional<Flaw> Scrubber::check(const Place& place) const {
  Index index = place.from.index;
  try {
    SegmentReader reader{disk_, log_id_, place.file, place.stretch_bytes()};
    if (place.from.offset == 0 && !reader.read_header()) throw reader.damage_at(index);
    reader.go_to(place);
    for (; index < place.until.index; ++index) reader.read(index);
    return std::nullopt;
  } catch (const Damaged& damage) {
    return Flaw{place.file, index, damage.what()};
  }
}

void Scrubber::accept(const News& news) {
  if (news.scrubbed) {
    checking_ = false;
    checked_from_ = news.scrubbed->from;
  }
  for (const Mended& mended : news.mended) {
    const auto found = stretches_.find(mended.first);
    if (found == stretches_.end()) continue;
    found->second.damage.mending = false;
    if (mended.whole) stretches_.erase(found);
  }
  for (const Flaw& flaw : news.flaws) note(flaw);
  review();
}

// A file that was trimmed, cut or thinned while it was read may already have held something else.
void Scrubber::note(const Flaw& flaw) {
  const std::optional<Place> place = catalog_.locate(flaw.index);
  if (!place || place->file != flaw.file) return;
  Stretch& stretch = stretches_[place->from.index];
  stretch.place = *place;
  stretch.bad = flaw.index;
  stretch.damage.first = place->from.index;
  stretch.damage.last = place->until.index - 1;
  stretch.damage.text = flaw.text;
  stretch.damage.awaited |= flaw.awaited;
}

void Scrubber::review() {
  for (auto each = stretches_.begin(); each != stretches_.end();) {
    Damage& damage = each->second.damage;
    const std::optional<Place> now = catalog_.locate(damage.last);
    const bool stays = now && now->file == each->second.place.file && damage.first >= log_.first() &&
                       damage.last <= log_.synced();
    if (stays) damage.segment_last = now->last;
    each = stays ? std::next(each) : stretches_.erase(each);
  }
}

std::vector<Damage> Scrubber::damage() const {
  std::vector<Damage> all;
  all.reserve(stretches_.size());
  for (const auto& [first, stretch] : stretches_) all.push_back(stretch.damage);
  return all;
}

bool Scrubber::hides(Index index) {
  const auto after = stretches_.upper_bound(index);
  if (after == stretches_.begin()) return false;
  Stretch& stretch = std::prev(after)->second;
  if (index < stretch.bad || index > stretch.damage.last) return false;
  return stretch.damage.awaited = true;
}

void Scrubber::mend(std::vector<Entry> entries) {
  const auto found = entries.empty() ? stretches_.end() : stretches_.find(entries.front().index);
  if (found == stretches_.end() || entries.back().index != found->second.damage.last) return;
  const Place& place = found->second.place;
  std::uint64_t bytes = 0;
  for (const Entry& entry : entries) {
    if (entry.term != log_.term_at(entry.index)) return;
    bytes += record_bytes(entry.payload->size());
  }
  // An index and a term name one entry, but copies thin it differently. Only a cut leaves room to spare.
  if (bytes != place.stretch_bytes() &&
      (bytes > place.stretch_bytes() || std::ranges::any_of(entries, &Entry::thin)))
    return;
  if (std::exchange(found->second.damage.mending, true)) return;
  background_.post(Lane::sync, [this, place, entries = std::move(entries)] {
    const std::optional<Place> now = catalog_.locate(place.from.index);
    const bool written = now && now->file == place.file && rewrite(place, entries);
    background_.report(Mended{place.from.index, written && !check(place)});
  });
}

// The sound records among them get the bytes that they had, so a power loss here makes nothing worse.
bool Scrubber::rewrite(const Place& place, const std::vector<Entry>& entries) const {
  const auto file = disk_.open(place.file.name(), Access::write, Caching::cached);
  if (!file) return false;
  Bytes records;
  for (const Entry& entry : entries)
    put_record(entry, 0, place.file.seed(log_id_), [&](ByteView piece) { append(records, piece); });
  try {
    file->write(place.records_at + place.from.offset, records);
  } catch (const DiskFull&) {
    return false;
  }
  file->sync();
  return true;
}

void Scrubber::give_up(std::string reason) { background_.fail(Damaged{"{}", reason}); }

}  // namespace tw::storage

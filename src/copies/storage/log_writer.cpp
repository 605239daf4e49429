#include "storage/log_writer.hpp"

#include <bit>

#include "base/overloaded.hpp"
#include "storage/blocks.hpp"

namespace tw::storage {
namespace {

/// A segment is about this share of the log, which bounds what trimming has to leave behind.
constexpr std::uint64_t segments_in_a_log = 4;
/// A spare takes its space ahead of time, and other logs may need the last of a disk.
constexpr std::uint64_t free_bytes_per_spare_byte = 16;

/// Trims come in bursts, so several retired files are kept to last until the next. Deleting one
/// can stall the whole disk, where the file system discards freed blocks.
constexpr std::size_t largest_segments_retired = 16;

constexpr std::size_t allotted_files = 8;

/// Prewriting saves work at each commit, but doubles the bytes written (journal/log.md).
constexpr std::uint64_t prewrite_below_group_blocks = 4;
constexpr std::uint64_t averaged_groups = 16;

/// A leader that waits for its commits seals an entry each millisecond, so this many cover syncs of 8 ms.
constexpr std::size_t max_overlapping_syncs = 8;

constexpr std::uint64_t plenty_of_room = std::uint64_t{4} << 30U;
constexpr std::uint64_t steps_between_measures = 16;

/// The first entry of a segment waits for two syncs, which a commit notices only if two copies begin one
/// together. So each log cuts the first segment of each size short by a share of its own, up to a quarter.
std::uint64_t staggered(std::uint64_t segment_bytes, std::uint64_t log_id) {
  constexpr std::uint64_t shares = 1024;
  return segment_bytes - segment_bytes / 4 * (log_id % shares) / shares;
}

}  // namespace

LogWriter::LogWriter(Disk& disk, Background& background, const LogOptions& options)
    : disk_(disk),
      background_(background),
      options_(options),
      state_file_(disk, Access::write),
      state_(state_file_.state()),
      catalog_(recover()),
      segment_(disk, state_.log_id),
      group_limit_(options.max_segment_bytes),
      janitor_(disk, state_.log_id,
               options.allotted_bytes == 0 ? 0 : options.allotted_bytes + 2 * options.max_segment_bytes) {
  std::set<std::string> in_use;
  for (const Segment& segment : catalog_.segments()) in_use.insert(segment.file.name());
  last_begun_ = std::max(state_.open_from - 1, state_file_.synced().segment);
  for (const std::string& name : disk.list()) {
    if (name.ends_with(draft_suffix)) disk.remove(name);
    const auto file = SegmentFile::parse(name);
    if (!file) continue;
    last_begun_ = std::max(last_begun_, file->number);
    if (!in_use.contains(name)) dropped_.push_back(*file);
  }
  next_number_ = last_begun_ + 1;
  for (std::size_t files = in_use.size() + dropped_.size();
       options.allotted_bytes > 0 && files < allotted_files; ++files)
    janitor_.allot(next_number_++, options.allotted_bytes / allotted_files);

  secure_tail();
  disk.sync_names();
  // Nothing is ever written after a torn tail, so no part of one can come back.
  close_segment();
  state_file_.save(next_state());
  state_changed_ = false;
  progress_ = {.first = state_.first,
               .synced = state_.tail.last,
               .stored_bytes = catalog_.stored_bytes(),
               .free_bytes = disk.free_bytes()};
  reported_ = progress_;
}

Segments LogWriter::recover() {
  require_owner(state_.owner, options_.owner, disk_.describe(""));
  if (options_.owner != 0) state_.owner = options_.owner;
  Recovered found = recover_segments(disk_, state_file_, options_.opens_damaged ? &flaws_ : nullptr);
  // With a synced mark, no such write had been confirmed.
  state_.ballot.is_torn |= found.is_torn && !options_.syncs_mark;
  return std::move(found.segments);
}

// What lies past the mark may be in a cache only. After a failed sync that cache takes it for clean, so a
// sync alone would write nothing. Earlier segments were synced before the newest began.
void LogWriter::secure_tail() {
  const Tail& synced = state_file_.synced();
  if (tail().last <= synced.last) return;
  const Segment& newest = catalog_.segments().back();
  const std::uint64_t from = synced.segment == newest.file.number ? newest.records_at + synced.bytes : 0;
  const auto file = disk_.open(newest.file.name(), Access::write, Caching::direct);
  Blocks blocks{*file, from, newest.records_at + newest.bytes, disk_.block_bytes()};
  // Zeros must not replace what was readable a moment ago.
  if (!blocks.whole() && flaws_.empty())
    throw Damaged("{} is damaged: its end cannot be read back", disk_.describe(newest.file.name()));
  blocks.write();
}

void LogWriter::start() { schedule(std::unique_lock{inbox_mutex_}); }

void LogWriter::submit(Entry entry) {
  std::unique_lock lock{inbox_mutex_};
  inbox_entries_.push_back(std::move(entry));
  ++entries_submitted_;
  schedule(std::move(lock));
}

void LogWriter::submit(Order order) {
  std::unique_lock lock{inbox_mutex_};
  inbox_orders_.push_back({entries_submitted_, std::move(order)});
  schedule(std::move(lock));
}

void LogWriter::schedule(std::unique_lock<std::mutex> inbox_lock) {
  if (std::exchange(step_scheduled_, true)) return;
  inbox_lock.unlock();
  background_.post(JobLane::sync, [this] {
    take_inbox();
    step();
  });
}

void LogWriter::take_inbox() {
  const std::lock_guard lock{inbox_mutex_};
  step_scheduled_ = false;
  std::ranges::move(inbox_entries_, std::back_inserter(entries_));
  std::ranges::move(inbox_orders_, std::back_inserter(orders_));
  inbox_entries_.clear();
  inbox_orders_.clear();
}

void LogWriter::step() {
  obey_orders();
  if (!may_write() || !write_group()) return finish_step();
  if (may_write()) schedule(std::unique_lock{inbox_mutex_});
}

// After a write, this waits for its sync.
void LogWriter::finish_step() {
  report();
  obey_orders();
  measure_room();
  ask_for_spare();
  thin_next();
}

// An order waits for the entries submitted before it, unless they are stuck on a full disk.
void LogWriter::obey_orders() {
  for (; !orders_.empty(); orders_.pop_front()) {
    QueuedOrder& next = orders_.front();
    if (next.entries_before > entries_done_ && !is_stuck()) break;
    std::visit(Overloaded{[&](const Ballot& ballot) {
                            state_.ballot = ballot;
                            state_changed_ = true;
                            ++ballots_;
                          },
                          [&](const NewPlaces& order) {
                            state_.ballot = order.ballot;
                            changed_aside_ = true;
                            ++ballots_;
                          },
                          [&](const Cut& order) { cut(order, next.entries_before); },
                          [&](const Trim& order) { trim_before_ = std::max(trim_before_, order.before); },
                          [&](Thin& order) { thin_ = std::move(order); },
                          [&](ThinAgain& order) { note_stale(order); }},
               next.order);
  }
  trim();
  end_outworn_segment();
  save_state();
}

void LogWriter::cut(const Cut& cut, std::uint64_t entries_before) {
  const bool drops_all = cut.restart || cut.index + 1 < state_.first;
  const Index last_kept = drops_all ? 0 : cut.index;

  const auto earlier = std::span{entries_}.first(entries_before - entries_done_);
  const auto lost = std::ranges::count_if(earlier, [&](const Entry& each) { return each.index > last_kept; });
  const auto earlier_end = entries_.begin() + std::ssize(earlier);
  entries_.erase(earlier_end - lost, earlier_end);
  entries_done_ += static_cast<std::uint64_t>(lost);

  std::ranges::copy(catalog_.cut_after(last_kept), std::back_inserter(dropped_));
  if (drops_all) {
    state_.first = cut.index + 1;
    state_.term_before = cut.term;
  }
  trim_before_ = std::min(trim_before_, last_kept + 1);
  thin_.before = std::min(thin_.before, last_kept + 1);
  close_segment();
  ++cuts_;
}

void LogWriter::close_segment() {
  if (segment_.active() && !segment_.has_entries()) dropped_.push_back(segment_.file());
  segment_.end();
  state_.open_from = last_begun_ + 1;
  ++state_.closings;
  state_changed_ = true;
}

bool LogWriter::is_closed(const Segment& segment) const {
  return &segment != &catalog_.segments().back() || segment.file.number < state_.open_from;
}

void LogWriter::trim() {
  while (!catalog_.segments().empty()) {
    const Segment& oldest = catalog_.segments().front();
    if (oldest.last >= trim_before_) return;
    if (!is_closed(oldest)) {
      if (!is_stuck()) return;
      close_segment();
    }
    state_.first = oldest.last + 1;
    state_.term_before = oldest.runs.back().term;
    changed_aside_ = true;
    dropped_.push_back(catalog_.drop_oldest());
    // The next segment will name none before it, so only the state can say where the log starts.
    if (catalog_.segments().empty()) state_changed_ = true;
  }
}

// A segment that was begun during a burst could otherwise keep the burst's bytes for as long as it takes to
// fill.
void LogWriter::end_outworn_segment() {
  if (!segment_.active() || tail().segment != segment_.file().number) return;
  const SeekPoint wanted = catalog_.segments().back().seek_point(std::max(trim_before_, thin_.before));
  if (wanted.offset >=
      std::max(options_.min_segment_bytes, catalog_.stored_bytes() / (2 * segments_in_a_log)))
    segment_capacity_ = 0;
}

Tail LogWriter::tail() const {
  if (catalog_.segments().empty()) return {.last = state_.first - 1, .term = state_.term_before};
  const Segment& newest = catalog_.segments().back();
  return {newest.file.number, newest.last, newest.runs.back().term, newest.bytes};
}

const State& LogWriter::next_state() {
  ++state_.serial;
  state_.tail = tail();
  return state_;
}

void LogWriter::save_state() {
  if (std::exchange(changed_aside_, false) && !state_changed_) save_aside();
  if (state_changed_) {
    try {
      state_file_.save(next_state());
    } catch (const DiskFull&) {  // Only on a file system that copies on write.
      on_disk_full();
      return report();
    }
    state_changed_ = false;
    progress_.ballots = ballots_;
    progress_.cuts = cuts_;
  }
  for (const SegmentFile file : std::exchange(dropped_, {})) retire(file);
  if (entries_.empty()) progress_.disk_full = false;
  report();
}

// A crash before the save only undoes a trim, since its files stay until then.
void LogWriter::save_aside() {
  background_.post(JobLane::tidy, [this, state = next_state(), files = std::exchange(dropped_, {}),
                                   keep = retired_bytes_to_keep(), ballots = ballots_,
                                   is_awaited = ballots_ > progress_.ballots] {
    try {
      state_file_.save(state);
      for (const SegmentFile file : files) janitor_.retire(file, keep);
      if (!is_awaited) return;
      background_.post(JobLane::sync, [this, ballots] {
        progress_.ballots = std::max(progress_.ballots, ballots);
        report();
      });
    } catch (const DiskFull&) {
      background_.post(JobLane::sync, [this, files] {
        std::ranges::copy(files, std::back_inserter(dropped_));
        state_changed_ = true;
        step();
      });
    }
  });
}

/// Up to the next ballot or cut. Trimming and thinning can wait for a larger group.
std::size_t LogWriter::writable_entries() const {
  const auto barrier = std::ranges::find_if(orders_, [](const QueuedOrder& each) {
    return std::holds_alternative<Ballot>(each.order) || std::holds_alternative<Cut>(each.order);
  });
  return (barrier == orders_.end() ? entries_.size() : barrier->entries_before - entries_done_) -
         entries_written_;
}

bool LogWriter::may_write() const {
  return !waiting_for_room_ && groups_.size() < max_overlapping_syncs && writable_entries() > 0;
}

bool LogWriter::write_group() {
  const auto writable = std::span{entries_}.subspan(entries_written_, writable_entries());
  std::size_t count = 0;
  std::uint64_t bytes = 0;
  while (count < writable.size() && bytes < group_limit_)
    bytes += record_bytes(writable[count++].payload->size());

  try {
    if (!make_room_for(bytes + 1)) return false;  // A zero follows them.
    File& file = segment_.append(writable.first(count), entries_written_);
    const Entry& last = writable[count - 1];
    const Tail end{segment_.file().number, last.index, last.term,
                   segment_.used_bytes() - segment_.records_at()};
    background_.overlap([&file] { file.sync(); },
                        [this, &group = groups_.emplace_back(Group{count, end})] {
                          group.synced = true;
                          mark_synced_groups();
                        });
  } catch (const DiskFull&) {
    on_disk_full();
    return false;
  }
  entries_written_ += count;
  usual_group_bytes_ = (usual_group_bytes_ * (averaged_groups - 1) + bytes) / averaged_groups;
  progress_.disk_full = false;
  group_limit_ = std::min(2 * group_limit_, options_.max_segment_bytes);
  return true;
}

// Syncs of the mark take turns, since a failure would be reported to only one of them.
void LogWriter::mark_synced_groups() {
  const auto unsynced = std::ranges::find(groups_, false, &Group::synced);
  const std::ptrdiff_t groups = unsynced - groups_.begin();
  if (groups == 0 || is_syncing_mark_) return;
  state_file_.mark(std::prev(unsynced)->tail);
  if (!options_.syncs_mark) return count_groups(groups);
  is_syncing_mark_ = true;
  background_.overlap([this] { state_file_.sync_mark(); },
                      [this, groups] {
                        is_syncing_mark_ = false;
                        count_groups(groups);
                        mark_synced_groups();
                      });
}

void LogWriter::count_groups(std::ptrdiff_t groups) {
  std::size_t count = 0;
  for (; groups > 0; --groups, groups_.pop_front()) {
    count += groups_.front().entries;
    segment_.note_synced();
  }
  const auto synced = std::span{entries_}.first(count);
  catalog_.add(segment_.file(), segment_.records_at(), synced);
  entries_.erase(entries_.begin(), entries_.begin() + std::ssize(synced));
  entries_written_ -= count;
  entries_done_ += count;
  finish_step();
  if (may_write()) schedule(std::unique_lock{inbox_mutex_});
}

/// False if that takes a new segment, and this one is not synced yet. Recovery scans the newest alone.
bool LogWriter::make_room_for(std::uint64_t bytes) {
  if (segment_.active()) {
    if (segment_.used_bytes() + bytes <= segment_capacity_) return true;
    // A file that grows as it is written is only a little slower, but making one here would cost a sync.
    const bool spare_is_coming =
        spare_asked_ && segment_.used_bytes() + bytes <= segment_capacity_ + options_.max_segment_bytes;
    if (!spare_ && (!segment_.has_entries() || spare_is_coming)) return true;
  }
  if (!groups_.empty()) return false;
  if (!spare_) {  // Waiting for the janitor could take long.
    const SegmentFile file{next_number_++};
    spare_ = {file.number, wanted_segment_bytes(), disk_.open(file.name(), Access::create, Caching::direct)};
    disk_.sync_names();
  }
  if (segment_.active() && !segment_.has_entries()) dropped_.push_back(segment_.file());

  SegmentHeader header{.first = entries_.front().index};
  if (!catalog_.segments().empty()) header.previous = catalog_.segments().back();
  segment_.begin({spare_->number}, std::move(spare_->file), header);
  segment_capacity_ =
      spare_->bytes > largest_begun_ ? staggered(spare_->bytes, state_.log_id) : spare_->bytes;
  largest_begun_ = std::max(largest_begun_, spare_->bytes);
  last_begun_ = spare_->number;
  spare_.reset();
  return true;
}

void LogWriter::on_disk_full() {
  progress_.disk_full = true;
  if (std::exchange(waiting_for_room_, true)) return;
  group_limit_ = options_.min_segment_bytes / 2;  // So that a group fits any spare.
  if (spare_) segment_capacity_ = 0;              // Its space is already ours.
  background_.post(JobLane::tidy, [this] { janitor_.keep_at_most(0); });
  background_.post_later(JobLane::sync, [this] {
    waiting_for_room_ = false;
    step();
  });
}

std::uint64_t LogWriter::wanted_segment_bytes() const {
  const std::uint64_t wanted = std::min(std::bit_ceil(catalog_.stored_bytes() / segments_in_a_log),
                                        std::bit_floor(progress_.free_bytes / free_bytes_per_spare_byte));
  return std::clamp(wanted, options_.min_segment_bytes, options_.max_segment_bytes);
}

bool LogWriter::prewriting_pays() const {
  return usual_group_bytes_ > 0 && usual_group_bytes_ < prewrite_below_group_blocks * disk_.block_bytes();
}

void LogWriter::ask_for_spare() {
  if (spare_ || spare_asked_ || (progress_.disk_full && options_.allotted_bytes == 0)) return;
  spare_asked_ = true;
  background_.post(JobLane::tidy, [this, number = next_number_++, bytes = wanted_segment_bytes(),
                                   prewrite = prewriting_pays(), is_full = progress_.disk_full] {
    try {
      const auto spare = std::make_shared<Spare>(janitor_.prepare(number, bytes, prewrite, is_full));
      background_.post(JobLane::sync, [this, spare] {
        spare_asked_ = false;
        if (spare->number > last_begun_) {
          spare_ = std::move(*spare);
        } else {
          retire({spare->number});
          ask_for_spare();
        }
      });
    } catch (const DiskFull&) {
      background_.post_later(JobLane::sync, [this] { spare_asked_ = false; });
    }
  });
}

void LogWriter::note_stale(ThinAgain& order) {
  const Segments& segments = catalog_.segments();
  auto segment = std::ranges::lower_bound(segments, order.from, {}, &Segment::last);
  for (; segment != segments.end() && segment->last < order.before; ++segment)
    stale_.insert(segment->file.number);
  thin_.thinner = std::move(order.thinner);
}

const Segment* LogWriter::next_to_thin() {
  const Segments& segments = catalog_.segments();
  const auto whole =
      std::ranges::partition_point(segments, [](const Segment& each) { return each.file.thin; });
  if (whole != segments.end() && whole->last < thin_.before && is_closed(*whole)) return &*whole;
  for (; !stale_.empty(); stale_.erase(stale_.begin())) {
    const auto stale = std::ranges::lower_bound(segments, *stale_.begin(), {},
                                                [](const Segment& each) { return each.file.number; });
    if (stale == segments.end() || stale->file.number != *stale_.begin()) continue;
    return stale->file.thin ? &*stale : nullptr;
  }
  return nullptr;
}

void LogWriter::thin_next() {
  // A thin file must not show a cut that is not saved.
  const Segment* next = thinning_ || state_changed_ ? nullptr : next_to_thin();
  if (next == nullptr) return;

  thinning_ = true;
  const bool again = stale_.erase(next->file.number) > 0;
  const auto finish = [this](std::optional<Segment> thin) {
    if (thin) retire(catalog_.replace_by_thin(std::move(*thin)));
    report();
    thinning_ = false;
    thin_next();
  };
  const auto retry = [this, finish, again, number = next->file.number] {
    if (again) stale_.insert(number);
    finish(std::nullopt);
  };
  background_.post(JobLane::tidy, [this, finish, retry, again, segment = *next, thinner = thin_.thinner,
                                   log_id = state_.log_id] {
    try {
      background_.post(JobLane::sync, std::bind_front(finish, janitor_.thin(segment, thinner, again)));
    } catch (const DiskFull&) {
      janitor_.keep_at_most(0);
      background_.post_later(JobLane::sync, retry);
    } catch (const Damaged&) {
      report_flaws(segment, log_id);
      background_.post_later(JobLane::sync, retry);
    }
  });
}

void LogWriter::report_flaws(const Segment& segment, std::uint64_t log_id) {
  for (Index index = segment.first; index <= segment.last; index = segment.seek_point_after(index).index) {
    std::vector<Flaw> flaws = find_flaws(disk_, log_id, Place::of(segment, index));
    for (Flaw& flaw : flaws) flaw.damage.awaited = true;
    background_.report(flaws);
  }
}

void LogWriter::retire(SegmentFile file) {
  background_.post(JobLane::tidy,
                   [this, file, keep = retired_bytes_to_keep()] { janitor_.retire(file, keep); });
}

std::uint64_t LogWriter::retired_bytes_to_keep() const {
  const std::uint64_t like_the_log = catalog_.stored_bytes() + wanted_segment_bytes();
  return may_keep_retired() ? std::min(like_the_log, largest_segments_retired * options_.max_segment_bytes)
                            : 0;
}

// No quota counts them, so they must not be what makes a disk look full.
bool LogWriter::may_keep_retired() const {
  return !progress_.disk_full &&
         progress_.free_bytes >= largest_segments_retired * options_.max_segment_bytes;
}

// It comes after the report that commits wait for, and is left out of most steps while there is plenty.
void LogWriter::measure_room() {
  if (progress_.free_bytes >= plenty_of_room && ++steps_ % steps_between_measures != 0) return;
  const bool kept_retired = may_keep_retired();
  const std::uint64_t before = std::exchange(progress_.free_bytes, disk_.free_bytes());
  if (kept_retired && !may_keep_retired())
    background_.post(JobLane::tidy, [this] { janitor_.keep_at_most(0); });
  // An owner that waits for room may write nothing more, and so get no other report.
  if (before < plenty_of_room && progress_.free_bytes > before) report();
}

void LogWriter::report() {
  progress_.first = state_.first;
  progress_.synced = tail().last;
  progress_.stored_bytes = catalog_.stored_bytes();
  Progress before = std::exchange(reported_, progress_);
  if (progress_ == before) return;
  const bool has_synced = std::exchange(before.synced, progress_.synced) < progress_.synced;
  before.stored_bytes = progress_.stored_bytes;
  before.free_bytes = std::min(before.free_bytes, progress_.free_bytes);
  has_synced&& progress_ == before ? background_.report_synced(progress_) : background_.report(progress_);
}

}  // namespace tw::storage

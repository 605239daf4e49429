#include "shard/retain/trimmer.hpp"

#include <algorithm>

#include "history/batch.hpp"
#include "protocol/backup.hpp"

namespace tw::shard {
namespace {

/// About five seconds, which a disk that is only slow does not take over a page of incidents.
constexpr std::uint64_t most_trims_held_up = 20;
/// At most, in a shard that has work.
constexpr Duration between_rounds = std::chrono::seconds{2};
constexpr Duration longest_silence = std::chrono::seconds{15};
/// What a copy keeps beyond the least window. The sooner a log is trimmed, the sooner it overwrites its own
/// files, which syncs faster than new space does (journal/log.md).
constexpr std::uint64_t small_log_bytes = std::uint64_t{512} << 20U;
constexpr std::uint64_t free_bytes_per_small_log_byte = 32;

}  // namespace

std::optional<Time> Trimmer::sealed_at(Index index) {
  const std::optional<storage::Entry> entry = log_.read(index);
  if (!entry) return std::nullopt;
  ByteView batch = *entry->payload;
  return history::take_header(batch).sealed;
}

Index Trimmer::window_start(Time now) {
  const Duration window = room_.replay_window();
  if (window == forever) return aged_ + 1;
  if (marks_.empty() || marks_.back().index < log_.last()) {
    if (const std::optional<Time> sealed = sealed_at(log_.last())) marks_.push_back({log_.last(), *sealed});
  }
  // After a restart or a refill, only the first entry tells whether other copies need be asked for more.
  if (spec_.copies.size() > 1 && !holds_whole_window() &&
      (marks_.empty() || marks_.front().index >= log_.first())) {
    if (const std::optional<Time> sealed = sealed_at(log_.first()))
      marks_.push_front({log_.first() - 1, *sealed});
  }
  // No peer may have borne this host's clock out yet, and a shard that runs logs something every 10 s.
  if (!marks_.empty()) now = std::min(now, later_by(marks_.back().time, longest_silence));
  const Index small_from =
      log_.start_of_newest(std::min(small_log_bytes, log_.free_bytes() / free_bytes_per_small_log_byte));
  const auto has_aged = [&](const Mark& mark) {
    return later_by(mark.time, mark.index < small_from ? room_.least_window() : window) <= now;
  };
  for (; !marks_.empty() && has_aged(marks_.front()); marks_.pop_front()) aged_ = marks_.front().index;
  return aged_ + 1;
}

// The oldest of the window gives way before anything is refused. A backlog does not get the newest part: that
// would gain it little, and cost every plain subscriber its place.
std::optional<Index> Trimmer::affordable_from() const {
  if (log_.disk_full()) return log_.last();
  const std::uint64_t limit = std::min(room_.quota(), room_.disk_limit(0));
  if (room_.used() < limit / 4 * 3) return std::nullopt;
  return log_.start_of_newest(limit / (room_.has_backlog() ? 8 : 2));
}

void Trimmer::watch_window(bool pressed, Index unwanted_before, Time now) {
  const Duration wanted = room_.least_window();
  if (!whole_since_) whole_since_ = now;
  const Duration held = std::max(now - *whole_since_, Duration{});
  if (unwanted_before > std::max({aged_ + 1, cut_before_, log_.first()})) {
    cut_before_ = unwanted_before;
    whole_since_ = now;
    window_cut_ = {wanted, std::min(held, wanted)};
  } else if (window_cut_ && (held >= wanted || (!pressed && held > 2 * window_cut_->held + between_rounds))) {
    // The next cut is long in coming, so the log has found room.
    window_cut_.reset();
  }
}

void Trimmer::keep_for(std::uint64_t backup, std::optional<Index> from) {
  backups_.erase(backup);
  if (from) backups_[backup] = {*from, protocol::backup_lease / between_trims};
}

Index Trimmer::kept_for_backups() {
  Index first = log_.last() + 1;
  for (auto& [backup, kept] : backups_) {
    first = std::min(first, kept.from);
    --kept.trims_left;
  }
  std::erase_if(backups_, [](const auto& each) { return each.second.trims_left == 0; });
  return first;
}

void Trimmer::start_from(const Round& round) {
  if (checkpoint_ != 0) return;
  checkpoint_ = round.done.checkpoint;
  room_.set_pinned(round.needed_from() < std::min(round.previous, checkpoint_));
}

void Trimmer::trim(const Round& round, Index unkept_from, Time now) {
  start_from(round);
  if (round.done.checkpoint > checkpoint_)
    room_.set_pinned(round.needed_from() < std::exchange(checkpoint_, round.done.checkpoint));
  const std::optional<Index> affordable = affordable_from();
  const Index aged = std::min({window_start(now), kept_for_backups(),
                               bookmarks_ != nullptr ? bookmarks_->of(spec_.id) : log_.last() + 1});
  // Incidents are kept within moments. A keeper that is stuck must not hold the log at its quota.
  const bool stands_still =
      std::exchange(unkept_from_, unkept_from) == unkept_from && unkept_from < round.done.checkpoint;
  trims_held_up_ = stands_still ? trims_held_up_ + 1 : 0;
  const bool stuck = trims_held_up_ >= most_trims_held_up && room_.at_quota();
  const Index unwanted_before = std::min(
      {round.done.checkpoint, std::max(aged, affordable.value_or(0)), stuck ? log_.last() : unkept_from});
  watch_window(affordable.has_value(), unwanted_before, now);
  log_.trim_before(std::min(round.needed_from(), unwanted_before));
  // What still pins old entries keeps its own records, not the whole stream.
  if (unwanted_before > round.needed_from()) thin(round, unwanted_before);
}

void Trimmer::thin(const Round& round, Index unwanted_before) {
  const bool is_new = !thinned_for_ || thinned_for_->index != round.index;
  if (!is_new && unwanted_before <= thinned_before_) return;
  const storage::Thinner thinner = make_thinner(spec_, round);
  thinned_before_ = std::max(thinned_before_, unwanted_before);
  log_.thin_before(unwanted_before, thinner);
  if (!is_new) return;
  // Nothing tells for which readers an earlier process has thinned.
  const std::vector<history::Range> passed = thinned_for_
                                                 ? passed_between(spec_, *thinned_for_, round)
                                                 : std::vector{history::Range{0, round.done.checkpoint - 1}};
  for (const auto [after, through] : passed) log_.thin_again(after + 1, through + 1, thinner);
  thinned_for_ = round;
}

}  // namespace tw::shard

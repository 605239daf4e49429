#include "replication/lookout.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

/// A leader may be past the tolerance for one part in this many, for ever.
constexpr int repayment_ratio = 8;

/// Faults are rarer than this. More takeovers in that time have not helped, so each doubles the wait.
constexpr std::size_t plausible_takeovers = 4;
constexpr Duration takeovers_count_for = 60s;
/// Then only silence brings an election.
constexpr std::size_t most_takeovers = 6;

/// Stalls come in runs, so an heir that has just had one would most likely be late too.
constexpr Duration unfit_after_stall = 400ms;

constexpr std::size_t most_unechoed = 1024;
constexpr Duration lapse_slot = 50ms;
constexpr std::size_t recent_slots = 10;

}  // namespace

void Lookout::begin_step(Duration owner_now) {
  const Duration usual_tolerance = local_.settings().tolerance;
  if (!local_.settings().has_heir() || owner_now <= owner_now_) return;
  const Duration overslept = std::max(owner_now - std::max(wake_, owner_now_), Duration{});
  const Duration watched = owner_now - std::exchange(owner_now_, owner_now) -
                           std::max(overslept - usual_tolerance / 4, Duration{});
  now_ += watched;

  const Duration lateness = now_ - std::min(due_at(), now_);
  const Duration overdue = std::clamp(lateness - tolerance(), Duration{}, watched);
  // A copy that stalls as much as its leader would do no better.
  const Duration own_overdue = std::max(overslept - usual_tolerance, Duration{});
  debt_ = std::clamp(debt_ + overdue - (watched - overdue) / repayment_ratio - own_overdue, Duration{},
                     debt_limit());
  remember(lateness, overslept);
  time_syncs();
  while (!takeovers_.empty() && now_ - takeovers_.front() > takeovers_count_for) takeovers_.pop_front();
}

void Lookout::remember(Duration lateness, Duration overslept) {
  if (const auto slots = (now_ - slot_began_) / lapse_slot; slots > 0) {
    lapses_ <<= static_cast<std::size_t>(slots);
    slot_began_ += slots * lapse_slot;
  }
  if (local_.start() != 0 && std::max(lateness, overslept) > local_.settings().tolerance) lapses_.set(0);
  if (overslept > local_.settings().heir_wait) stalled_at_ = now_;

  worst_this_second_ = std::max(worst_this_second_, lateness);
  if (now_ < second_ends_at_) return;
  second_ends_at_ = now_ + 1s;
  worst_by_second_.push_back(std::exchange(worst_this_second_, {}));
  std::vector<Duration> sorted{worst_by_second_.begin(), worst_by_second_.end()};
  std::ranges::sort(sorted);
  usual_worst_ = sorted[(sorted.size() - 1) / 2];
}

void Lookout::time_syncs() {
  const storage::Log& log = local_.log();
  if (syncing_ != 0) {
    const bool is_done = log.synced() >= std::min(syncing_, log.last());
    sync_time_ = std::max(is_done ? Duration{} : sync_time_, now_ - syncing_since_);
    if (!is_done) return;
  }
  syncing_ = log.synced() < log.last() ? log.last() : 0;
  syncing_since_ = now_;
}

void Lookout::on_append(const Append& append) {
  if (!local_.settings().has_heir()) return;
  heard_at_ = now_;
  promised_ = append.next_within;
  is_lost_ = false;
  while (!unechoed_.empty() && unechoed_.front() <= append.echo) unechoed_.pop_front();
}

void Lookout::on_answered() {
  if (heard_at_ != forever && unechoed_.size() < most_unechoed) unechoed_.push_back(now_);
}

void Lookout::lose() {
  stop();
  is_lost_ = true;
}

void Lookout::stop() {
  heard_at_ = forever;
  unechoed_.clear();
  is_lost_ = false;
  debt_ = {};
}

void Lookout::count_takeover(Term term) {
  if (std::exchange(counted_term_, term) != term) takeovers_.push_back(now_);
}

Duration Lookout::due_at() const {
  return later_by(unechoed_.empty() ? heard_at_ : std::min(heard_at_, unechoed_.front()), promised_);
}

int Lookout::caution() const {
  return 1 << (std::clamp(takeovers_.size() + 1, plausible_takeovers, most_takeovers) - plausible_takeovers);
}

Duration Lookout::debt_limit() const {
  // A stall such as most seconds have is no fault. And a takeover stops the shard for several syncs.
  return std::max({caution() * local_.settings().heir_wait, 2 * usual_worst_, sync_time_}) - tolerance();
}

bool Lookout::doubts() const { return now_ - local_.settings().tolerance / 2 >= due_at(); }

bool Lookout::accuses() {
  if (is_lost_) return true;
  if (heard_at_ == forever || worst_by_second_.empty() || takeovers_.size() >= most_takeovers) return false;
  if (now_ - stalled_at_ < unfit_after_stall || local_.forbearance() > Duration{}) return false;
  const Duration left =
      std::max(due_at() + tolerance() - now_, Duration{}) + std::max(debt_limit() - debt_, Duration{});
  local_.wake_at(local_.now() + left);
  // Waking halfway shows whether this host has stalled too.
  local_.wake_at(local_.now() + due_at() + tolerance() - now_);
  return left == Duration{};
}

Lapses Lookout::lapses() const {
  if (lapses_.none()) return {};
  return {static_cast<std::uint16_t>((lapses_ << (lapse_slots - recent_slots)).count()),
          static_cast<std::uint16_t>(lapses_.count())};
}

}  // namespace tw::replication

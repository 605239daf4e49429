#include "shard/move/filling.hpp"

#include "replication/position.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// On top of what the log has grown by, so a filling gains up to 64 MB a second, as a refill does.
constexpr std::uint64_t fill_portion_bytes = 256 << 10U;
constexpr Duration between_fill_portions = 4ms;
constexpr std::uint64_t most_growth_in_a_portion = 4 * fill_portion_bytes;
constexpr Duration between_portions_once_level = 10ms;
constexpr Duration longest_round_trip = 500ms;
constexpr Duration fill_retry = 200ms;

/// After that long a portion counts as lost. It allows for a line of 2 Mbit/s.
Duration time_to_cross(std::uint64_t bytes) {
  return std::chrono::seconds{std::min<std::uint64_t>(1 + bytes / fill_portion_bytes, 60)};
}

}  // namespace

void Filling::on_invitation(WorkerAddress from, const Invitation& invitation) {
  if (invitation.to_fill == copy_.options.copy) invited_at_ = copy_.monotonic();
  if (std::exchange(leader_, from) != from) ask_at_ = {};
}

void Filling::on_notice(const FillNotice& notice) { allowance_ = time_to_cross(notice.bytes); }

void Filling::on_portion(FillPortion portion) {
  storage::Log& log = copy_.log;
  invited_at_ = copy_.monotonic();
  allowance_ = {};
  if (portion.asked_after != log.last()) return;
  const bool skips = portion.previous.index > log.last();
  if ((!skips && portion.previous != replication::end_of(log)) ||
      !std::ranges::is_sorted(portion.entries, {}, &FillPortion::Entry::term) ||
      (!portion.entries.empty() && portion.entries.front().term < portion.previous.term))
    throw DecodeError("those entries do not follow the log that is being filled");
  before_last_portion_ = log.last();
  if (skips) log.restart_after(portion.previous.index, portion.previous.term);
  for (FillPortion::Entry& entry : portion.entries) {
    log.append({log.last() + 1, entry.term, entry.needed_from, entry.thin,
                std::make_shared<const Bytes>(std::move(entry.payload))});
  }
  log.trim_before(std::min(portion.first_kept, log.synced()));
  ask_at_ = copy_.monotonic() + (portion.is_all ? between_portions_once_level : between_fill_portions);
}

Duration Filling::poll(Duration now) {
  const storage::Log& log = copy_.log;
  if (!leader_ || !log.settled() || log.synced() < before_last_portion_) return now + fill_retry;
  if (now < ask_at_) return ask_at_;
  send_move(copy_.network, *leader_, copy_.spec.id, FillRequest{copy_.options.copy, log.last()});
  return ask_at_ = now + fill_retry;
}

bool Filling::is_abandoned() const {
  return copy_.monotonic() - invited_at_ > 2 * copy_.options.vacate_after + allowance_;
}

// As at any start, a copy takes no part in the terms that its log already has.
void Filling::finish() {
  storage::Ballot ballot = copy_.log.ballot();
  ballot.term = replication::end_of(copy_.log).term;
  ballot.voted_for = copy_.options.copy;
  if (ballot.term > 0) copy_.log.save_ballot(ballot);
}

void Filler::on_request(Index after, Index committed) {
  asked_at_ = copy_.monotonic();
  if (sent_ && after != sent_->after) {
    round_trip_ = std::min(round_trip_.value_or(forever), asked_at_ - sent_->at);
    sent_.reset();
  }
  // A request is repeated while its answer is on the way, to show that the new holder is alive.
  if (!sent_ || asked_at_ - sent_->at >= sent_->patience) wanted_after_ = after;
  if (after < goal_) return;
  has_all_of_ = std::exchange(goal_set_at_, asked_at_);
  goal_ = committed;
}

// What is known here of a busy log is between one and two round trips old.
bool Filler::is_level() const {
  const Duration round_trip = std::min(round_trip_.value_or(Duration{}), longest_round_trip);
  return has_all_of_ && copy_.monotonic() - *has_all_of_ < fill_retry + 2 * round_trip;
}

bool Filler::is_heard() const { return copy_.monotonic() - asked_at_ < 3 * fill_retry; }

bool Filler::feed(Index committed) {
  storage::Log& log = copy_.log;
  if (!wanted_after_ || *wanted_after_ > committed) return false;
  if (!gathered_ || gathered_->portion.asked_after != *wanted_after_ || gathered_->last + 1 < log.first()) {
    const Index start = std::max(*wanted_after_, log.first() - 1);
    gathered_ = {{*wanted_after_, replication::position_at(log, start)}, start};
  }
  const std::uint64_t grown = std::min(copy_.counters.logged_bytes - logged_bytes_, most_growth_in_a_portion);
  for (; gathered_->last < committed && gathered_->bytes < fill_portion_bytes + grown; ++gathered_->last) {
    const std::optional<storage::Entry> entry = log.read(gathered_->last + 1);
    // It is on its way from the disk. A round trip for each read would never catch up with a busy log.
    if (!entry) return false;
    gathered_->portion.entries.push_back({entry->term, entry->needed_from, entry->thin, *entry->payload});
    gathered_->bytes += entry->payload->size();
  }
  auto [portion, last, bytes] = std::exchange(gathered_, std::nullopt).value();
  portion.is_all = last == committed;
  portion.first_kept = log.first();
  if (bytes >= fill_portion_bytes) send_move(copy_.network, home_, copy_.spec.id, FillNotice{bytes});
  if (last > *wanted_after_) {
    sent_ = {*wanted_after_, copy_.monotonic(),
             std::max(time_to_cross(bytes), sent_ ? 2 * sent_->patience : Duration{})};
  }
  wanted_after_.reset();
  logged_bytes_ = copy_.counters.logged_bytes;
  copy_.counters.copy_bytes += bytes;
  send_move(copy_.network, home_, copy_.spec.id, std::move(portion));
  return true;
}

}  // namespace tw::shard

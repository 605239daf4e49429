#include "replication/feeder.hpp"

namespace tw::replication {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t live_window = 16 * mebibyte;
/// Smaller, because catch-up shares a connection and a disk with other shards' live commits.
constexpr std::size_t catch_up_window = 2 * mebibyte;
/// On top of twice the rate at which the log grows, so that catch-up always gains.
constexpr std::int64_t catch_up_bytes_per_microsecond = 64;
/// For a peer with urgent work of its own, on top of that rate itself.
constexpr std::int64_t hurried_bytes_per_microsecond = 4;
constexpr Duration pacing_step = 1ms;
/// A peer is catching up once it is this many entries behind the commit index.
constexpr Index catch_up_lag = 64;
constexpr int entries_per_poll = 256;
/// A line that is slower than this counts as broken, and another copy should lead.
constexpr Duration slowest_time_per_byte = 1us;
/// Nothing commits behind the entry, so deadlines wait no longer than a gigabit line takes for two followers.
constexpr Duration slowest_time_per_byte_with_deadlines = 20ns;

}  // namespace

Feeder::Feeder(Local& local, CopyId to, Nonce pull)
    : local_(local),
      to_(to),
      pull_(pull),
      next_(local.log().last() + 1),
      heard_at_(local.now()),
      credited_at_(local.now()),
      credited_bytes_(local.appended_bytes()) {}

void Feeder::begin_after(Position end) {
  const storage::Log& log = local_.log();
  if (end.index >= log.first() && end.index <= log.last() && log.term_at(end.index) == end.term)
    next_ = end.index + 1;
}

bool Feeder::on_ack(const Ack& ack) {
  if (ack.pass < first_valid_pass_ || ack.pass > pass_ || ack.received > local_.log().last()) return false;
  heard_at_ = local_.now();
  echo_ = ack.stamp;
  peer_has_room_ = ack.has_room;
  peer_is_hurried_ = ack.hurried;
  in_flight_.drop_through(ack.synced);
  in_transit_.drop_through(ack.received);
  if (ack.pass < pass_) return true;
  if (ack.resend_after) {
    go_to(first_difference(local_.log(), *ack.resend_after));
  } else {
    next_ = std::max(next_, ack.received + 1);
  }
  return true;
}

void Feeder::start_over() {
  forget_sent_after(0);
  go_to(local_.log().last() + 1);
  first_valid_pass_ = pass_;
  suspect();
}

void Feeder::go_to(Index next) {
  next_ = next;
  forget_sent_after(next - 1);
  skipped_to_.reset();
  ++pass_;
  beat_at_ = long_ago;
}

void Feeder::forget_sent_after(Index index) {
  in_flight_.drop_after(index);
  in_transit_.drop_after(index);
}

bool Feeder::responsive() const { return local_.now() - heard_at_ < local_.settings().election_timeout; }

// Skipping costs the peer its whole log, so it skips nothing that this one holds.
void Feeder::skip_trimmed_entries() {
  if (next_ >= local_.log().first()) return;
  forget_sent_after(0);
  next_ = local_.log().first();
  skipped_to_ = next_;
}

void Feeder::earn_credit() {
  const auto waited = std::chrono::floor<std::chrono::microseconds>(local_.now() - credited_at_);
  credited_at_ += waited;
  const auto grown = static_cast<std::int64_t>(local_.appended_bytes() -
                                               std::exchange(credited_bytes_, local_.appended_bytes()));
  credit_ += peer_is_hurried_ ? waited.count() * hurried_bytes_per_microsecond + grown
                              : waited.count() * catch_up_bytes_per_microsecond + 2 * grown;
  credit_ = std::min(credit_, static_cast<std::int64_t>(catch_up_window));
}

Feeder::Hold Feeder::hold_on_next(bool paced) const {
  if (next_ > local_.log().last() || !responsive() || !peer_has_room_) return Hold::log_or_peer;
  if (in_flight_.bytes() >= (paced ? catch_up_window : live_window)) return Hold::log_or_peer;
  if (!paced) return Hold::nothing;
  if (credit_ <= 0) return Hold::credit;
  return local_.settings().uses_spare_time && local_.allowance().bytes <= 0 ? Hold::spare_time
                                                                            : Hold::nothing;
}

void Feeder::poll(Pacing pacing) {
  skip_trimmed_entries();
  earn_credit();
  for (int sent = 0;; ++sent) {
    const bool paced = pacing == Pacing::always ||
                       (pacing == Pacing::once_behind && next_ + catch_up_lag <= local_.committed());
    const Hold hold = hold_on_next(paced);
    if (hold == Hold::credit) local_.wake_at(local_.now() + pacing_step);
    if (hold == Hold::spare_time) local_.allowance().wanted = true;
    if (hold != Hold::nothing) break;
    if (sent == entries_per_poll) {
      local_.step_again();
      break;
    }
    const std::optional<storage::Entry> entry = local_.read(next_);
    if (!entry) break;
    Append append = next_head();
    append.entry = {entry->term, entry->needed_from, entry->thin};
    send(append, entry->payload);
    const std::size_t cost = cost_of(entry->payload);
    in_transit_.add(next_, cost);
    in_flight_.add(next_++, cost);
    if (!paced) continue;
    credit_ -= static_cast<std::int64_t>(cost);
    local_.allowance().bytes -= static_cast<std::int64_t>(cost);
  }
  if (local_.has_come(beat_at_)) send_heartbeat(false);
  local_.wake_at(beat_at_);
  if (pull_ == from_leader) show_life_beside_entry();
}

// Heartbeats wait behind the entry that is on its way, and must: each names the one before it.
void Feeder::show_life_beside_entry() {
  const Duration heartbeat = local_.settings().heartbeat;
  const Duration per_byte =
      local_.settings().fails_over_quickly ? slowest_time_per_byte_with_deadlines : slowest_time_per_byte;
  const Duration may_take = per_byte * static_cast<std::int64_t>(in_transit_.first_bytes());
  if (may_take < 2 * heartbeat || local_.now() > heard_at_ + may_take) return;
  const Duration show_at = std::max(heard_at_, showed_life_at_) + heartbeat;
  if (!local_.has_come(show_at)) return local_.wake_at(show_at);
  local_.send(to_, SignOfLife{local_.term(), true});
  showed_life_at_ = local_.now();
}

void Feeder::send_heartbeat(bool take_over) {
  skip_trimmed_entries();
  Append append = next_head();
  append.take_over = take_over;
  send(append, {});
}

Append Feeder::next_head() const {
  return {.term = local_.term(),
          .pull = pull_,
          .pass = pass_,
          .previous = position_at(local_.log(), next_ - 1),
          .end = end_of(local_.log()),
          .committed = local_.committed(),
          .skip = skipped_to_ == next_,
          .successor = successor_,
          .heir = heir_,
          .echo = echo_};
}

void Feeder::send(Append append, const SharedBytes& body) {
  const Settings& settings = local_.settings();
  if (append.entry) sent_entry_at_ = local_.now();
  // The promise adds to the heir's wait. An idle shard is not worth the packets.
  const bool is_watched = heir_ == Heir::receiver && local_.now() - sent_entry_at_ < settings.heartbeat;
  append.next_within = is_watched ? settings.heartbeat / 2 : settings.heartbeat;
  local_.send(to_, append, body);
  beat_at_ = local_.now() + append.next_within;
}

}  // namespace tw::replication

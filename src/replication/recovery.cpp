#include "replication/recovery.hpp"

#include <fmt/format.h>

namespace tw::replication {

Recovery::Recovery(Local& local, DiskState disk, bool first_start)
    : local_(local), disk_(disk), first_start_(first_start), hello_{local.new_nonce(), 1} {
  if (disk == DiskState::unused && never_written(local.log()))
    local.save_incarnation(unused_incarnation, none);
}

bool Recovery::answered(CopyId peer, std::uint64_t round) const {
  return peers_[peer].latest && peers_[peer].latest->answers.round >= round;
}

bool Recovery::on_report(CopyId from, const Report& report) {
  const std::uint64_t round = report.answers.round;
  if (report.answers.incarnation != hello_.incarnation || round > hello_.round || answered(from, round + 1)) {
    return false;
  }
  Peer& peer = peers_[from];
  peer.latest = report;
  if (round > 1) peer.least_end = std::min(peer.least_end.value_or(report.end), report.end);
  if (!first_answer_at_) first_answer_at_ = local_.now();
  if (report.knew_another || report.term > 0) first_start_ = false;

  if (std::ranges::all_of(local_.peers(), [&](CopyId copy) { return answered(copy, hello_.round); })) {
    rounds_with_too_many_empty_ = too_many_empty() ? rounds_with_too_many_empty_ + 1 : 0;
    if (++hello_.round == 2) asked_at_ = long_ago;
  }
  return true;
}

bool Recovery::poll() {
  if (!joining_ && (may_found() || caught_up())) {
    // It may have voted in the term that it has adopted, so that vote is spent.
    local_.save_incarnation(next_incarnation(local_.log().ballot()), local_.settings().self);
    joining_ = true;
  }
  if (joining_) return local_.log().settled();
  if (local_.due(asked_at_ + local_.settings().heartbeat)) ask();
  return false;
}

void Recovery::ask() {
  for (const CopyId peer : local_.peers()) local_.send(peer, hello_);
  asked_at_ = local_.now();
}

std::optional<Position> Recovery::target() const {
  Position best;
  for (const CopyId peer : local_.peers()) {
    if (!peers_[peer].least_end) return std::nullopt;
    best = std::max(best, *peers_[peer].least_end);
  }
  if (too_many_empty()) return std::nullopt;
  return best;
}

bool Recovery::needs_entries() const { return !joining_ && target() > end_of(local_.log()); }

bool Recovery::caught_up() const {
  const storage::Log& log = local_.log();
  const std::optional<Position> goal = target();
  return goal && log.synced() + 1 >= log.first() && position_at(log, log.synced()) >= *goal;
}

bool Recovery::has_history() const { return local_.term() > 0; }

bool Recovery::empty(DiskState disk) const {
  return disk == DiskState::blank || (disk == DiskState::unused && has_history());
}

bool Recovery::too_many_empty() const {
  int count = empty(disk_) ? 1 : 0;
  for (const Peer& peer : peers_) {
    if (!peer.latest) continue;
    if (peer.latest->disk == DiskState::vouched) return false;
    if (empty(peer.latest->disk)) ++count;
  }
  return count > 1;
}

// A new federation starts with two copies up. The third gets a while to say that it is not new after all.
bool Recovery::may_found() const {
  const auto is_new = [](const Peer& peer) { return peer.latest && peer.latest->disk != DiskState::blank; };
  return first_start_ && !has_history() && std::ranges::any_of(peers_, is_new) &&
         local_.now() - *first_answer_at_ >= 2 * local_.settings().election_timeout;
}

Status Recovery::status() const {
  const auto waiting = [](std::string detail) { return Status{Role::recovering, 0, std::move(detail)}; };
  // The answers of one round come from different moments, so it takes two to be sure.
  if (rounds_with_too_many_empty_ > 1) {
    return {
        empty(disk_) ? Role::halted : Role::recovering, 0,
        "two of the shard's disks are empty, so saved messages may be lost: bring one back, or vouch for a "
        "disk that remains"};
  }
  if (joining_) return waiting("waiting for its disk to sync");
  if (const std::optional<Position> goal = target()) {
    return waiting(fmt::format("catching up: {} of {} entries synced", local_.log().synced(), goal->index));
  }
  std::vector<std::string> silent;
  for (const CopyId peer : local_.peers()) {
    if (!answered(peer, hello_.round)) silent.push_back(local_.name_of(peer));
  }
  return waiting(fmt::format("waiting to hear from {}{}", fmt::join(silent, " and "),
                             disk_ == DiskState::used ? ", or for an operator to vouch for this disk" : ""));
}

}  // namespace tw::replication

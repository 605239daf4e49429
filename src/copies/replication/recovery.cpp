#include "replication/recovery.hpp"

#include <fmt/format.h>

namespace tw::replication {

Recovery::Recovery(Local& local, DiskState disk)
    : local_(local),
      disk_(disk),
      hello_{.incarnation = local.new_nonce(), .round = 1, .started = local.settings().started} {
  if (disk == DiskState::unused && never_written(local.log()))
    local.save_incarnation(unused_incarnation, none);
}

bool Recovery::answered(CopyId peer, std::uint64_t round) const {
  return peers_[peer].latest && peers_[peer].latest->answers.round >= round;
}

bool Recovery::accepts(CopyId from, const Report& report) {
  const std::uint64_t round = report.answers.round;
  return report.answers.incarnation == hello_.incarnation && round >= first_round_ && round <= hello_.round &&
         !answered(from, round + 1) && pasts_.note(from, report);
}

void Recovery::on_report(CopyId from, const Report& report) {
  const std::uint64_t round = report.answers.round;
  if (round < first_round_) return;
  Peer& peer = peers_[from];
  peer.latest = report;
  tokens_[from] = report.token;
  const bool is_familiar = !stranger();
  if (is_familiar && shut_out_ && round >= *shut_out_)
    peer.least_end = std::min(peer.least_end.value_or(report.end), report.end);

  if (std::ranges::all_of(local_.peers(), [&](CopyId copy) { return answered(copy, hello_.round); })) {
    rounds_with_too_many_empty_ = too_many_empty() ? rounds_with_too_many_empty_ + 1 : 0;
    rounds_with_a_stranger_ = stranger() ? rounds_with_a_stranger_ + 1 : 0;
    ++hello_.round;
  }
  const bool heard_all = std::ranges::all_of(local_.peers(), [&](CopyId copy) { return answered(copy, 1); });
  if (heard_all && !joining_ && !too_many_empty() && is_familiar) claim();
}

void Recovery::claim() {
  const CopyId self = local_.settings().self;
  StartNumber lowest = std::numeric_limits<StartNumber>::max();
  StartNumber highest = local_.roster()[self];
  for (const CopyId peer : local_.peers()) {
    local_.save_starts(pasts_.starts_on(peer));
    lowest = std::min(lowest, peers_[peer].latest->roster[self]);
    highest = std::max(highest, peers_[peer].latest->roster[self]);
  }
  if (claim_ == 0 || highest > claim_) {
    claim_ = local_.new_start_number(count_of(highest) + 1);
    local_.save_start(self, claim_);
    shut_out_.reset();
    for (Peer& peer : peers_) peer.least_end.reset();
  } else if (lowest == claim_ && !shut_out_) {
    next_round();
    shut_out_ = hello_.round;
  }
}

void Recovery::start_over() {
  if (joining_) return;
  peers_ = {};
  shut_out_.reset();
  next_round();
  first_round_ = hello_.round;
}

void Recovery::next_round() {
  ++hello_.round;
  asked_at_ = long_ago;
}

bool Recovery::poll() {
  if (!joining_ && caught_up()) {
    // It may have voted in the term that it has adopted, so that vote is spent.
    local_.save_incarnation(next_incarnation(local_.log().ballot()), local_.settings().self);
    joining_ = true;
  }
  if (joining_) return local_.log().settled();
  if (hello_.claim != claim_ && local_.log().settled()) {
    hello_.claim = claim_;
    asked_at_ = long_ago;
  }
  if (local_.due(asked_at_ + local_.settings().heartbeat)) ask();
  return false;
}

void Recovery::ask() {
  for (const CopyId peer : local_.peers()) {
    hello_.token = tokens_[peer];
    hello_.starts_held = pasts_.digest(peer);
    local_.send(peer, hello_);
  }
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

bool Recovery::takes_entries() const {
  if (has_claimed()) return true;
  if (pasts_.has_heard_all()) return !is_stranger(local_.settings().self);
  return local_.now() >= local_.usual_election_timeout();  // One peer may be out of reach for long.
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

std::optional<Stranger> Recovery::stranger() const {
  if (const auto own = has_claimed() ? std::nullopt : pasts_.judge(local_.settings().self)) return own;
  for (const CopyId peer : local_.peers()) {
    if (const auto found = pasts_.judge(peer)) return found;
  }
  return std::nullopt;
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
  if (const std::optional<Stranger> found = stranger(); found && rounds_with_a_stranger_ > 1) {
    return {found->copy == local_.settings().self ? Role::halted : Role::recovering, 0,
            describe(*found, [&](CopyId copy) { return local_.name_of(copy); })};
  }
  if (joining_) return waiting("waiting for its disk to sync");
  if (const std::optional<Position> goal = target()) {
    return waiting(fmt::format("catching up: {} of {} entries synced", local_.log().synced(), goal->index));
  }
  std::vector<std::string> silent;
  for (const CopyId peer : local_.peers()) {
    const std::optional<Report>& latest = peers_[peer].latest;
    const bool awaited = claim_ != 0 && !shut_out_
                             ? !latest || latest->roster[local_.settings().self] != claim_
                             : !answered(peer, hello_.round);
    if (awaited) silent.push_back(local_.name_of(peer));
  }
  if (hello_.claim != claim_) return waiting("waiting for its disk to sync");
  return waiting(fmt::format("waiting to hear from {}{}", fmt::join(silent, " and "),
                             disk_ == DiskState::used || (disk_ == DiskState::unused && !has_history())
                                 ? ", or for an operator to vouch for this disk"
                                 : ""));
}

}  // namespace tw::replication

#include "replication/recovery.hpp"

#include <fmt/format.h>

#include "base/error.hpp"

namespace tw::replication {
namespace {

/// How long two copies that both restart wait for the third, whose place they find vacant.
constexpr Duration hearing_for_the_absent = std::chrono::milliseconds{500};

/// Among five, an empty disk's claim counts that many more starts. No disk leaves as many claims unfinished.
constexpr std::uint64_t starts_of_a_new_disk = 1024;

}  // namespace

Recovery::Recovery(Local& local, DiskState disk, Duration wait)
    : local_(local),
      disk_(disk),
      asks_from_(local.now() + wait),
      hello_{.incarnation = local.new_nonce(),
             .round = 1,
             .started = local.settings().started,
             .found = local.found()} {
  if (disk == DiskState::unused && never_written(local.log()))
    local.save_incarnation(unused_incarnation, none);
}

bool Recovery::answered(CopyId peer, std::uint64_t round) const {
  return peers_[peer].latest && peers_[peer].latest->answers.round >= round;
}

bool Recovery::accepts(CopyId from, const Report& report) const {
  const std::uint64_t round = report.answers.round;
  if (stage_ == Stage::joining || report.answers.incarnation != hello_.incarnation || round < first_round_ ||
      round > hello_.round || answered(from, round + 1))
    return false;
  return report.starts || (held_[from].digest != 0 && report.answers.starts_held == held_[from].digest);
}

void Recovery::on_report(CopyId from, const Report& report) {
  const std::uint64_t round = report.answers.round;
  Peer& peer = peers_[from];
  peer.latest = report;
  peer.answered_at = local_.now();
  first_answer_at_ = std::min(first_answer_at_, local_.now());
  tokens_[from] = report.token;
  if (report.starts) held_[from] = {*report.starts, digest_of(*report.starts)};
  judge();
  const bool is_clear = verdicts_ && !refusal_;
  // A peer that has lost its disk since it stored the claim has to store it again.
  if (is_clear && shut_out_ && round >= *shut_out_ && has_stored_claim(from))
    peer.least_end = std::min(peer.least_end.value_or(report.end), report.end);

  if (std::ranges::all_of(needed_, [&](CopyId copy) { return answered(copy, hello_.round); })) {
    rounds_with_too_many_empty_ = too_many_empty() ? rounds_with_too_many_empty_ + 1 : 0;
    rounds_with_a_refusal_ = refusal_ ? rounds_with_a_refusal_ + 1 : 0;
    ++hello_.round;
  }
  if (is_clear && !too_many_empty() && counts(local_.settings().self) && is_in_its_place()) pursue_claim();
}

void Recovery::hear_of(const Places& places) {
  if (stage_ == Stage::joining) return;
  const Places before = std::exchange(heard_, later_of(heard_, places));
  if (std::ranges::any_of(local_.peers(),
                          [&](CopyId peer) { return heard_[peer].holder != before[peer].holder; })) {
    heard_at_ = local_.now();
    start_over();
  }
}

// It may have come from a backup that has been replaced since. What is true will be said again.
void Recovery::forget_fruitless_hearsay() {
  const Duration patience = 10 * local_.usual_election_timeout();
  if (!local_.has_come(heard_at_ + patience)) return;
  for (const CopyId peer : local_.peers()) {
    if (peers_[peer].least_end || !local_.has_come(peers_[peer].answered_at + patience)) continue;
    const Place forgotten = std::exchange(heard_[peer], local_.places()[peer]);
    if (forgotten.holder != heard_[peer].holder) return start_over();
  }
}

bool Recovery::could_warn(CopyId partner) const {
  const Report& report = *peers_[partner].latest;
  return report.start != 0 || (report.wrote_as != 0 && local_.log().ballot().wrote_as != 0 &&
                               (report.is_original || local_.is_original()));
}

bool Recovery::is_known_to_be_old() const {
  const CopyId self = local_.settings().self;
  const auto has_vacated_it = [&](const Peer& peer) {
    return peer.latest && peer.latest->places[self].stage == Place::Stage::vacant;
  };
  return empty(disk_) || (verdicts_ && !counts(self)) || std::ranges::any_of(peers_, has_vacated_it);
}

bool Recovery::has_only_log(CopyId peer) const {
  const auto is_empty = [&](CopyId other) {
    return other != peer && peers_[other].latest && empty(peers_[other].latest->disk);
  };
  return empty(disk_) && std::cmp_greater_equal(std::ranges::count_if(local_.peers(), is_empty),
                                                local_.settings().supporters());
}

std::optional<CopyId> Recovery::surely_vacant() const {
  if (local_.settings().copies != movable_copies) return std::nullopt;
  const auto has_joined = [&](CopyId peer) { return peers_[peer].latest && peers_[peer].latest->start != 0; };
  for (const CopyId peer : local_.peers()) {
    const CopyId third = third_beside(local_.settings().self, peer);
    if (has_joined(peer) && !has_joined(third) &&
        is_vacant(peers_[peer].latest->places, peers_[peer].latest->roster, third))
      return third;
  }
  return std::nullopt;
}

std::optional<CopyId> Recovery::seemingly_vacant() const {
  if (local_.settings().has_peers_to_spare()) return std::nullopt;
  if (const std::optional<CopyId> vacant = surely_vacant()) return vacant;
  Places places = local_.places();
  Roster roster = local_.roster();
  for (const Peer& peer : peers_) {
    if (!peer.latest) continue;
    places = later_of(places, peer.latest->places);
    std::ranges::transform(roster, peer.latest->roster, roster.begin(), std::ranges::max);
  }
  for (const CopyId peer : local_.peers()) {
    if (is_vacant(places, roster, peer)) return peer;
  }
  return std::nullopt;
}

Places Recovery::trusted_places() const {
  Places places = counts(local_.settings().self) ? local_.places() : Places{};
  for (const CopyId peer : local_.peers()) {
    if (counts(peer)) places = later_of(places, peers_[peer].latest->places);
  }
  return places;
}

bool Recovery::is_in_its_place() const {
  const Places trusted = trusted_places();
  const auto names_it = [&](const Places& places) {
    return places[local_.settings().self].holder == local_.settings().holder;
  };
  const bool is_established =
      names_it(trusted) && trusted[local_.settings().self].stage == Place::Stage::open;
  return std::ranges::all_of(needed_, [&](CopyId peer) {
    const Report& report = *peers_[peer].latest;
    return trusted[peer].holder == heard_[peer].holder &&
           (is_established || names_it(report.places) || empty(report.disk) || !counts(peer));
  });
}

bool Recovery::finds_its_place_vacant() const {
  return std::ranges::all_of(needed_, [&](CopyId peer) {
    const std::optional<Report>& report = peers_[peer].latest;
    return report && is_vacant(report->places, report->roster, local_.settings().self);
  });
}

StampPlaces Recovery::stamps_wanted() const {
  StampPlaces ends{};
  ends[local_.settings().self] = local_.log().last();
  bool any_unnamed = !has_claimed() && local_.log().ballot().wrote_as == 0 && local_.log().last() > 0;
  for (const CopyId peer : local_.peers()) {
    const std::optional<Report>& report = peers_[peer].latest;
    if (!report) continue;
    ends[peer] = report->end.index;
    any_unnamed |= !report->is_accepted() && report->wrote_as == 0 && report->end.index > 0;
  }
  if (any_unnamed) return ends;
  for (CopyId copy = 0; copy < max_copies; ++copy) {
    if (!was_refused_[copy]) ends[copy] = 0;
  }
  return ends;
}

bool Recovery::is_vouch_disputed() const {
  const CopyId self = local_.settings().self;
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    const std::optional<Report>& report = peer.latest;
    return report && report->is_accepted() && is_vacant(report->places, report->roster, self) &&
           report->roster[self] != local_.roster()[self] &&
           std::ranges::count(local_.starts()[self], report->roster[self]) == 0;
  });
}

// Two disks that both restart may be snapshots from a trial, where alone that place was given up.
bool Recovery::disputes_its_vacancy(Disks disks, CopyId vacant) const {
  disks[vacant]->is_accepted = false;
  return !surely_vacant() && judge_log(disks, vacant) == LogVerdict::refused;
}

void Recovery::judge() {
  verdicts_.reset();
  refusal_.reset();
  std::optional<std::vector<EntryStamp>> stamps = local_.read_stamps(stamps_wanted());
  if (!stamps) return;
  Disks disks;
  disks[local_.settings().self] = {end_of(local_.log()),
                                   local_.log().ballot().wrote_as,
                                   local_.starts(),
                                   std::move(*stamps),
                                   has_claimed() || (disk_ == DiskState::vouched && !is_vouch_disputed()),
                                   local_.places(),
                                   local_.log().ballot().endings};
  for (const CopyId peer : local_.peers()) {
    const std::optional<Report>& report = peers_[peer].latest;
    if (report)
      disks[peer] = {report->end,           report->wrote_as, held_[peer].starts, report->stamps,
                     report->is_accepted(), report->places,   report->endings};
  }
  if (local_.settings().has_peers_to_spare()) return choose_peers(disks);
  // The disk of a vacant place may be a witness, but it has missed the later starts, and so is no objection.
  const std::optional<CopyId> vacant = seemingly_vacant();
  if (vacant && disks[*vacant] && !disputes_its_vacancy(disks, *vacant)) {
    Disks others = disks;
    others[*vacant].reset();
    const CopyId self = local_.settings().self;
    const CopyId partner = third_beside(self, *vacant);
    if (others[partner] && could_warn(partner) && judge_log(others, self) == LogVerdict::counts &&
        judge_log(others, partner) == LogVerdict::counts)
      disks = std::move(others);
  }
  if (std::ranges::all_of(local_.peers(), [&](CopyId peer) { return disks[peer] || peer == vacant; }))
    give_verdicts(disks);
  const bool stands = verdicts_ && vacant && (vacant == surely_vacant() || is_trusted(*vacant)) &&
                      could_warn(third_beside(local_.settings().self, *vacant)) &&
                      (vacant == surely_vacant() || peers_[*vacant].latest ||
                       local_.has_come(began_ + hearing_for_the_absent));
  excuse(stands ? vacant : std::nullopt);
  if (stands || !vacant || disks[*vacant]) return;
  verdicts_.reset();
  refusal_.reset();
}

void Recovery::give_verdicts(const Disks& disks) {
  verdicts_.emplace();
  for (CopyId copy = 0; copy < local_.settings().copies; ++copy) {
    (*verdicts_)[copy] = disks[copy] ? judge_log(disks, copy) : LogVerdict::set_aside;
    if ((*verdicts_)[copy] != LogVerdict::set_aside) was_refused_[copy] = !counts(copy);
  }
  refusal_ = find_refusal(disks, [&](CopyId copy) { return local_.name_of(copy); });
}

bool Recovery::is_trusted(CopyId copy) const {
  const Place trusted = trusted_places()[copy];
  const auto is_no_later = [&](const Peer& peer) {
    return !peer.latest || peer.latest->places[copy] <= trusted;
  };
  return local_.places()[copy] <= trusted && std::ranges::all_of(peers_, is_no_later);
}

void Recovery::excuse(std::optional<CopyId> peer) {
  Local::Peers needed;
  std::ranges::remove_copy(local_.peers(), std::back_inserter(needed), peer.value_or(none));
  rely_on(needed);
}

bool Recovery::was_replaced(CopyId copy) const {
  const Places& own = copy == local_.settings().self ? local_.places() : peers_[copy].latest->places;
  const auto is_far_ahead = [&](const Roster& roster) {
    return count_of(roster[copy]) >= count_of(own[copy].start) + starts_of_a_new_disk;
  };
  return is_far_ahead(local_.roster()) || std::ranges::any_of(local_.peers(), [&](CopyId peer) {
           return counts(peer) && is_far_ahead(peers_[peer].latest->roster);
         });
}

bool Recovery::is_sound(CopyId peer) const {
  const CopyId self = local_.settings().self;
  if (!counts(peer) || !(counts(self) || empty(disk_))) return false;
  const Report& report = *peers_[peer].latest;
  return !empty(report.disk) && !was_replaced(peer) &&
         (report.start != 0 || !(empty(disk_) || was_replaced(self)));
}

// Another choice means another target, so one is kept for as long as those peers answer.
void Recovery::choose_peers(const Disks& disks) {
  const std::size_t enough = local_.settings().supporters() + 1;
  const auto is_at_hand = [&](CopyId peer) { return disks[peer].has_value(); };
  if (std::cmp_greater_equal(std::ranges::count_if(local_.peers(), is_at_hand), enough)) give_verdicts(disks);
  Local::Peers sound;
  std::ranges::copy_if(local_.peers(), std::back_inserter(sound), [&](CopyId peer) {
    return is_sound(peer) && !local_.has_come(peers_[peer].answered_at + local_.settings().election_timeout);
  });
  if (sound.size() < enough) {
    if (!target() || !std::ranges::all_of(needed_, [&](CopyId peer) { return is_sound(peer); }))
      rely_on(local_.peers());
  } else if (!std::ranges::includes(sound, needed_)) {
    rely_on(sound);
  }
  if (std::ranges::all_of(needed_, is_at_hand)) return;
  verdicts_.reset();
  refusal_.reset();
}

// Among five, those that are left may have answered before they were sound.
void Recovery::rely_on(const Local::Peers& needed) {
  if (needed != needed_ && (needed.size() >= needed_.size() || local_.settings().has_peers_to_spare())) {
    shut_out_.reset();
    for (Peer& each : peers_) each.least_end.reset();
  }
  needed_ = needed;
}

Starts Recovery::writers_that_count(std::size_t most) const {
  Starts writers;
  if (local_.settings().has_peers_to_spare()) {
    for (const CopyId peer : local_.peers()) {
      if (leaves_out(peer)) writers[peer] = earlier_writers(peer);
    }
  } else if (needed_.size() < local_.peers().size()) {
    // A disk on which the vacancy stands has heard of no start for that place since, here or elsewhere.
    const CopyId self = local_.settings().self;
    const CopyId partner = needed_.front();
    const CopyId vacant = third_beside(self, partner);
    const bool is_own = counts(self) && local_.places()[vacant] == trusted_places()[vacant] &&
                        is_vacant(local_.places(), local_.roster(), vacant);
    writers[vacant] = is_own ? local_.starts()[vacant] : held_[partner].starts[vacant];
  }
  for (const CopyId peer : needed_) {
    if (!counts(peer)) continue;
    const std::vector<StartNumber>& past = held_[peer].starts[peer];
    std::ranges::copy(std::span{past}.last(std::min(most, past.size())), std::back_inserter(writers[peer]));
    if (const StartNumber next = peers_[peer].latest->own_start;
        next != 0 && std::ranges::count(writers[peer], next) == 0)
      writers[peer].push_back(next);
  }
  return writers;
}

std::vector<StartNumber> Recovery::earlier_writers(CopyId copy) const {
  std::vector<StartNumber> told;
  if (copy != local_.settings().self) told = local_.starts()[copy];
  for (const CopyId peer : needed_) {
    if (counts(peer)) std::ranges::copy(held_[peer].starts[copy], std::back_inserter(told));
  }
  std::vector<StartNumber> writers;
  for (const StartNumber start : told) {
    if (std::ranges::count(told, start) > 1 && std::ranges::count(writers, start) == 0)
      writers.push_back(start);
  }
  return writers;
}

bool Recovery::has_stored_claim(CopyId peer) const {
  const CopyId self = local_.settings().self;
  return peers_[peer].latest && peers_[peer].latest->roster[self] == local_.own_start() &&
         !is_outbid_at(peer) && std::ranges::count(held_[peer].starts[self], local_.own_start()) > 0;
}

bool Recovery::is_outbid_at(CopyId peer) const {
  const CopyId self = local_.settings().self;
  const Report& report = *peers_[peer].latest;
  return report.roster[self] > local_.own_start() ||
         (report.roster[self] == local_.own_start() && is_closed(report.places, report.roster, self));
}

void Recovery::pursue_claim() {
  // This disk may replace one that was their witness.
  local_.inherit_starts(writers_that_count(1));
  const CopyId self = local_.settings().self;
  StartNumber highest = local_.roster()[self];
  for (const CopyId peer : needed_) highest = std::max(highest, peers_[peer].latest->roster[self]);
  if (!has_claimed()) return claim_above(highest);
  if (std::ranges::any_of(needed_, [&](CopyId peer) { return is_outbid_at(peer); })) {
    // A leader that evicts this copy is silent, and claims at its follower alone would only undo its work.
    if (std::ranges::all_of(needed_, [&](CopyId peer) { return answered(peer, claim_round_); }))
      claim_above(highest);
    return;
  }
  if (!shut_out_ && std::ranges::all_of(needed_, [&](CopyId peer) { return has_stored_claim(peer); }))
    begin_catching_up();
}

void Recovery::claim_above(StartNumber highest) {
  invariant(counts(local_.settings().self), "only a copy whose log counts claims a start");
  stage_ = std::max(stage_, Stage::claiming);
  is_newcomer_ |= finds_its_place_vacant();
  claim_round_ = ++hello_.round;
  const bool is_of_five = local_.settings().has_peers_to_spare();
  // Its claim will hide that, so the disk has to remember it.
  if (is_of_five && disk_ == DiskState::used && was_replaced(local_.settings().self)) {
    disk_ = DiskState::blank;
    local_.save_incarnation(0, local_.log().ballot().voted_for);
  }
  local_.choose_own_start(count_of(highest) + (is_of_five && empty(disk_) ? starts_of_a_new_disk : 1));
  local_.save_in_roster(local_.settings().self, local_.own_start());
  shut_out_.reset();
  for (Peer& peer : peers_) peer.least_end.reset();
}

void Recovery::begin_catching_up() {
  invariant(has_claimed(), "a copy claims a start before it writes its log");
  stage_ = Stage::catching_up;
  local_.save_as_writer(trusted_places());
  next_round();
  shut_out_ = hello_.round;
}

// A confirmed entry was on a majority of the disks. The first of those to join finds the others as they
// started.
bool Recovery::may_have_lost_a_write() const {
  int torn = local_.log().ballot().is_torn ? 1 : 0;
  int lost = torn == 0 && empty(disk_) && !is_newcomer_ ? 1 : 0;
  for (const CopyId peer : needed_) {
    const Report& report = *peers_[peer].latest;
    torn += report.is_torn ? 1 : 0;
    lost += !report.is_torn && ((empty(report.disk) && !report.is_newcomer) || !counts(peer)) ? 1 : 0;
  }
  if (local_.settings().has_peers_to_spare())
    lost += static_cast<int>(local_.peers().size() - needed_.size());
  return torn > 0 && std::cmp_greater(torn + lost, local_.settings().supporters());
}

void Recovery::begin_joining() {
  invariant(stage_ == Stage::catching_up && shut_out_, "a copy joins only while its peers have its claim");
  stage_ = Stage::joining;
  // A disk that counts may still have heard of starts elsewhere, and must not be their witness here.
  local_.keep_only_starts(writers_that_count(storage::starts_kept));
  local_.inherit_own_starts(earlier_writers(local_.settings().self));
  if (std::ranges::any_of(needed_,
                          [&](CopyId peer) { return counts(peer) && peers_[peer].latest->is_original; }))
    local_.become_original();
  local_.save_doubt(may_have_lost_a_write() ? target().value().index + 1
                                            : local_.log().ballot().doubted_from);
  // It may have voted in the term that it has adopted, so that vote is spent.
  local_.save_incarnation(next_incarnation(local_.log().ballot()), local_.settings().self);
}

void Recovery::start_over() {
  if (stage_ == Stage::joining) return;
  peers_ = {};
  verdicts_.reset();
  refusal_.reset();
  shut_out_.reset();
  next_round();
  first_round_ = hello_.round;
}

void Recovery::next_round() {
  ++hello_.round;
  asked_at_ = long_ago;
}

void Recovery::poll() {
  if (stage_ == Stage::catching_up && verdicts_ && caught_up()) begin_joining();
  if (stage_ == Stage::joining) return;
  forget_fruitless_hearsay();
  if (hello_.claim != local_.own_start() && local_.log().settled()) {
    hello_.claim = local_.own_start();
    asked_at_ = long_ago;
  }
  const Duration ask_at = std::max(asks_from_, asked_at_ + local_.settings().heartbeat);
  local_.wake_at(ask_at);
  if (local_.has_come(ask_at)) ask();
}

void Recovery::ask() {
  hello_.stamps_wanted = stamps_wanted();
  for (const CopyId peer : local_.peers()) {
    hello_.token = tokens_[peer];
    hello_.starts_held = held_[peer].digest;
    local_.send(peer, hello_);
  }
  asked_at_ = local_.now();
}

std::optional<Position> Recovery::target() const {
  Position best;
  for (const CopyId peer : needed_) {
    if (!peers_[peer].least_end) return std::nullopt;
    best = std::max(best, *peers_[peer].least_end);
  }
  if (too_many_empty()) return std::nullopt;
  return best;
}

bool Recovery::needs_entries() const { return stage_ != Stage::joining && target() > end_of(local_.log()); }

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
  if (disk_ == DiskState::vouched) return false;
  int count = empty(disk_) && !is_newcomer_ && !finds_its_place_vacant() ? 1 : 0;
  for (const CopyId peer : needed_) {
    const std::optional<Report>& report = peers_[peer].latest;
    if (!report) continue;
    if (report->disk == DiskState::vouched) return false;
    if (empty(report->disk) && !report->is_newcomer) ++count;
  }
  return std::cmp_greater(count, local_.settings().supporters());
}

// Setting a log aside loses a disk, and only one may be lost at a time. Of two such logs, the first goes
// first.
bool Recovery::can_be_spared() const {
  return std::ranges::all_of(needed_, [&](CopyId peer) {
    return peers_[peer].latest->start != 0 ||
           ((*verdicts_)[peer] == LogVerdict::set_aside && peer > local_.settings().self);
  });
}

bool Recovery::must_claim() const {
  const auto has_closed_it = [&](const Peer& peer) {
    return peer.latest && is_closed(peer.latest->places, peer.latest->roster, local_.settings().self);
  };
  return local_.settings().copies > 2 && (disk_ == DiskState::vouched || local_.has_unfinished_claim() ||
                                          std::ranges::any_of(peers_, has_closed_it));
}

bool Recovery::is_outdated() const {
  const CopyId self = local_.settings().self;
  const auto knows_a_later_start = [&](const Peer& peer) {
    return peer.latest && peer.latest->roster[self] > local_.last_start();
  };
  return !has_claimed() &&
         (local_.marker().found_it_short() || std::ranges::any_of(peers_, knows_a_later_start));
}

// A new start is better, since it shuts out rivals. So the third gets time, and a vacancy goes its own way.
bool Recovery::may_resume() const {
  const Duration patience = local_.usual_election_timeout();
  const auto answers =
      std::ranges::count_if(peers_, [](const Peer& peer) { return peer.latest.has_value(); });
  return local_.marker().holds() && local_.settings().copies > 2 &&
         std::cmp_greater_equal(answers, local_.settings().supporters()) &&
         answers < std::ssize(local_.peers()) && !verdicts_ && local_.has_come(first_answer_at_ + patience) &&
         !seemingly_vacant() && have_same_holders(heard_, local_.places()) && !must_claim() && !is_outdated();
}

bool Recovery::awaits_vouch() const {
  return stage_ != Stage::joining && !target() && !refusal_ && !is_known_to_be_old() && !must_claim() &&
         !is_outdated();
}

Status Recovery::status() const {
  const auto waiting = [](std::string detail) { return Status{Role::recovering, 0, std::move(detail)}; };
  // The answers of one round come from different moments, so it takes two to be sure.
  if (rounds_with_too_many_empty_ > 1 && too_many_empty()) {
    return {empty(disk_) ? Role::halted : Role::recovering, 0,
            fmt::format("{} of the shard's disks are empty, so saved messages may be lost: bring one back, "
                        "or vouch for a "
                        "disk that remains",
                        local_.settings().has_peers_to_spare() ? "most" : "two")};
  }
  const LogVerdict own = verdicts_ ? (*verdicts_)[local_.settings().self] : LogVerdict::counts;
  if (refusal_ && rounds_with_a_refusal_ > 1)
    return {own == LogVerdict::refused ? Role::halted : Role::recovering, 0, *refusal_};
  if (own == LogVerdict::set_aside) {
    if (!can_be_spared())
      return waiting("waiting for the other copies to recover, so that they can refill it");
    return {.detail = "no other disk knows the run that wrote its log", .wants_refill = true};
  }
  if (stage_ == Stage::joining) return waiting("waiting for its disk to sync");
  if (const std::optional<Position> goal = target()) {
    return waiting(fmt::format("catching up: {} of {} entries synced", local_.log().synced(), goal->index));
  }
  std::vector<std::string> silent;
  for (const CopyId peer : local_.peers()) {
    const bool awaited =
        has_claimed() && !shut_out_ ? !has_stored_claim(peer) : !answered(peer, hello_.round);
    if (awaited) silent.push_back(local_.name_of(peer));
  }
  if (const std::optional<CopyId> vacant = seemingly_vacant(); vacant && silent.size() > 1)
    std::erase(silent, local_.name_of(*vacant));
  if (hello_.claim != local_.own_start()) return waiting("waiting for its disk to sync");
  Status status = waiting(fmt::format("waiting to hear from {}", fmt::join(silent, " and ")));
  status.needs_all_copies = !awaits_vouch();
  if (empty(disk_)) return status;
  if (must_claim()) {
    status.detail += local_.settings().has_peers_to_spare()
                         ? ", since it needs three other copies to take its place"
                         : ", since it needs both other copies to take its place";
  } else if (is_outdated()) {
    status.detail += ", since its disk is older than its last run";
  } else if (awaits_vouch()) {
    status.detail += ", or for an operator to vouch for this disk";
  }
  return status;
}

}  // namespace tw::replication

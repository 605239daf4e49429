#include "replication/peer_copy.hpp"

#include "base/error.hpp"
#include "base/overloaded.hpp"
#include "tagwarden/codec.hpp"

namespace tw::replication {
namespace {

// A leader that cannot work writes no entry, so it never cuts off what an earlier term has left here.
bool has_all_of(const storage::Log& log, const Append& leaders) {
  const Position end = end_of(log);
  return end == leaders.end || (end > leaders.end && end.term < leaders.term);
}

}  // namespace

PeerCopy::PeerCopy(const Settings& settings, storage::Log& log, Send send, Duration now)
    : local_(settings, log, std::move(send), now),
      disk_(disk_state_at_start(settings.origin, log)),
      lookout_(local_, now) {
  if (disk_ == DiskState::vouched) local_.doubt_unsure_vacancies();
  if (disk_ == DiskState::vouched && !local_.has_unfinished_claim()) {
    begin_on_vouch();
  } else if (disk_ == DiskState::used && settings.origin == Origin::kept) {
    resume();
  } else {
    begin_recovery();
  }
}

void PeerCopy::begin_recovery() {
  invariant(is<Starting>(), "a copy recovers only as it starts");
  role_.emplace<Recovery>(local_, disk_);
}

void PeerCopy::finish_recovery() {
  invariant(is<Recovery>() && as<Recovery>().is_done(), "a copy votes only once it has recovered");
  for (const CopyId peer : local_.peers())
    missed_claim_[peer] = local_.settings().copies == movable_copies && as<Recovery>().leaves_out(peer);
  doubt_.reset();
  role_.emplace<Voter>();
  if (disk_ != DiskState::vouched) disk_ = DiskState::used;  // Two empty disks may still need the vouch.
  local_.marker().begin();
  local_.join();
  election_.join();
}

// An operator who restarts it, or vouches for it, ends its doubt.
void PeerCopy::join_as_before(Index doubted_from) {
  invariant(is<Starting>() || is<Recovery>(), "only a copy that has not joined skips recovery");
  const storage::Ballot& ballot = local_.log().ballot();
  local_.save_incarnation(next_incarnation(ballot), ballot.voted_for);
  local_.save_doubt(doubted_from);
  local_.join();
  election_.join();
}

void PeerCopy::begin_on_vouch() {
  join_as_before();
  role_.emplace<AwaitingWitness>();
  marks_.make();
}

void PeerCopy::finish_vouch() {
  invariant(is<AwaitingWitness>() && marks_.is_witnessed(), "a copy writes only once its start is witnessed");
  role_.emplace<Voter>();
  local_.save_as_writer({});
  local_.marker().begin();
}

void PeerCopy::resume() {
  join_as_before();
  role_.emplace<Voter>();
  local_.write_on();
  local_.marker().begin();
}

void PeerCopy::resume_on_mark() {
  invariant(is<Recovery>() && as<Recovery>().may_resume(), "only a boot mark spares a copy its recovery");
  join_as_before(local_.log().ballot().doubted_from);
  role_.emplace<Voter>();
  local_.write_on();
}

void PeerCopy::vouch() {
  if (!is<Recovery>() || !as<Recovery>().awaits_vouch()) return;
  drop_streams();
  local_.leave();
  doubt_.reset();
  disk_ = DiskState::vouched;
  local_.become_original();
  local_.doubt_unsure_vacancies();
  begin_on_vouch();
}

void PeerCopy::drop_streams() {
  intake_.reset();
  pulls_.ask(false);
  pulls_.stop_serving();
}

void PeerCopy::rejoin(Duration wait) {
  invariant(local_.start() != 0, "only a copy that had joined loses its place");
  election_.reset();
  drop_streams();
  marks_.withdraw();
  local_.leave();
  successor_ = false;
  role_.emplace<Recovery>(local_, disk_, wait);
}

void PeerCopy::take_lead() {
  invariant(is<Voter>() && election_.has_won(), "only a voter that has won leads");
  election_.reset();
  drop_streams();
  disk_ = DiskState::used;
  role_.emplace<Leadership>(local_);
}

void PeerCopy::step_down() {
  invariant(leading(), "only a leader steps down");
  role_.emplace<Voter>();
}

void PeerCopy::halt(Halted why) {
  local_.marker().erase();
  role_.emplace<Halted>(std::move(why));
  intake_.reset();
  election_.reset();
}

void PeerCopy::check_role() const {
  invariant(is<Recovery>() == (local_.start() == 0), "a copy has a start number unless it is recovering");
  invariant(!intake_ || takes_entries(), "only a copy that may take entries has a stream of them");
  invariant(!election_.is_campaigning() || (is<Voter>() && !election_.leader()),
            "only a voter with no leader campaigns");
  invariant(!leading() || (!election_.leader() && !pulls_.asking()), "a leader follows no other copy");
}

bool PeerCopy::takes_entries() const { return is<Voter>() || (is<Recovery>() && as<Recovery>().is_writer()); }

bool PeerCopy::is_peer(CopyId copy) const {
  return copy < local_.settings().copies && copy != local_.settings().self;
}

void PeerCopy::begin_step(Duration now) {
  if (is<Halted>()) return;
  if (local_.log().failure()) return halt({*local_.log().failure()});
  local_.begin_step(now);
  lookout_.begin_step(now);
}

void PeerCopy::adopt(Term term, CopyId vote) {
  if (term <= local_.term()) return;
  local_.save_vote(term, vote);
  election_.reset();
  if (leading()) {
    step_down();
    election_.hold_back();
  }
  if (intake_ && intake_->pull() == from_leader) intake_.reset();
}

void PeerCopy::receive(CopyId from, ByteView message, Duration now) {
  if (!is_peer(from)) throw DecodeError("a replication message came from no other copy of the shard");
  Message head = take_message(message);
  begin_step(now);
  if (is<Halted>()) return;
  if (const StartNumber* start = start_of(head);
      start != nullptr && (is_shut_out(from, *start) || skips_claim(from, *start))) {
    if (trusts_rosters())
      return local_.send(
          from, Superseded{std::max(local_.roster()[from], *start), started_[from], local_.is_closed(from),
                           is<Recovery>() && as<Recovery>().has_only_log(from)});
    if (!std::holds_alternative<Report>(head)) return;
  } else if (start != nullptr && trusts_rosters() && is_named(from)) {
    learn_of_start(from, *start, std::nullopt);
    if (*start != 0) missed_claim_[from] = false;
  }
  if (const std::optional<Places>* told = places_on(head); told != nullptr && *told && local_.is_writer())
    learn_of_places(**told);
  local_.heard(from, head);
  std::visit(Overloaded{[&](const Append& append) { on(from, append, message); },
                        [&](const auto& other) { on(from, other); }},
             head);
}

bool PeerCopy::trusts_rosters() const { return !is<Recovery>() || as<Recovery>().has_claimed(); }

bool PeerCopy::is_shut_out(CopyId copy, StartNumber start) const {
  const StartNumber latest = local_.roster()[copy];
  return start != 0 && (start < latest || (start == latest && local_.is_closed(copy)));
}

// A disk of another history may have counted more starts. Among five it is usual to have missed a claim.
bool PeerCopy::skips_claim(CopyId copy, StartNumber start) const {
  return start != 0 && local_.is_writer() && !local_.settings().has_peers_to_spare() &&
         is_vacant(local_.places(), local_.roster(), copy);
}

bool PeerCopy::is_named(CopyId copy) const { return places()[copy].holder == local_.places()[copy].holder; }

void PeerCopy::hear_of(const Places& places) {
  if (is<Recovery>()) as<Recovery>().hear_of(places);
}

void PeerCopy::evict(CopyId copy) {
  const Status own = status();
  invariant(
      is_peer(copy) && (own.can_spare(copy) || std::ranges::count(own.absences, copy, &Absence::copy) > 0),
      "only a leader that can spare a copy evicts it");
  as<Leadership>().vacating().evict(copy);
  void_word_of(copy);
}

void PeerCopy::learn_of_places(const Places& places) {
  for (const CopyId peer : local_.peers()) {
    const Place before = local_.places()[peer];
    if (places[peer] <= before) continue;
    local_.save_place(peer, places[peer]);
    void_word_of(peer);
    if (places[peer].start == before.start) continue;
    started_[peer].reset();
    if (is<Recovery>()) as<Recovery>().start_over();
  }
}

void PeerCopy::learn_of_start(CopyId copy, StartNumber start, std::optional<Time> started) {
  if (start == local_.roster()[copy] && started)
    started_[copy] = started;  // Another peer's word may come first.
  if (start <= local_.roster()[copy]) return;
  started_[copy] = started;
  local_.save_in_roster(copy, start);
  void_word_of(copy);
  if (is<Recovery>()) as<Recovery>().start_over();
}

void PeerCopy::void_word_of(CopyId copy) {
  election_.lose(copy);
  if (leading()) as<Leadership>().on_restarted(copy);
}

void PeerCopy::on(CopyId from, const Superseded& superseded) {
  if (is<Recovery>() || superseded.by < local_.start()) return;
  const Settings& settings = local_.settings();
  // Among five it could take its place back without the leader, which is about to give that away.
  if (superseded.is_vacated)
    return rejoin(settings.has_peers_to_spare() ? settings.vacate_after : Duration{});
  if (is<AwaitingWitness>() && superseded.has_no_log) return rejoin();
  if (superseded.by == local_.start()) return;
  // A later process would have counted this start. So that claim is an earlier one's, and reached few disks.
  if (settings.has_peers_to_spare() && count_of(superseded.by) == count_of(local_.start())) {
    rejoin();
    return local_.save_in_roster(settings.self, superseded.by);
  }
  if (!missed_claim_[from] || superseded.started > local_.settings().started)
    return give_way(superseded.started);
  // That claim may be a dead process's, which reached no other disk. The reports will tell.
  doubt_ = {local_.start(), third_beside(local_.settings().self, from)};
  rejoin();
  local_.save_in_roster(local_.settings().self, superseded.by);
}

// A rival that joined has told the third copy of its claim, though it may have given that one up since.
bool PeerCopy::shows_a_rival(CopyId from, const Report& report) const {
  if (!doubt_ || as<Recovery>().has_claimed() || !report.is_accepted()) return false;
  if (from == doubt_->third) return report.roster[local_.settings().self] > doubt_->own_start;
  const Place& third = report.places[doubt_->third];
  return third.stage != Place::Stage::open && third > local_.places()[doubt_->third];
}

void PeerCopy::give_way(std::optional<Time> rival_started) {
  halt({.reason = "another process has taken this copy's place",
        .superseded = true,
        .by_earlier = rival_started && *rival_started < local_.settings().started});
}

void PeerCopy::on(CopyId from, const Append& append, ByteView body) {
  if (!takes_entries() && !leading()) return;
  if (append.pull != from_leader) {
    pulls_.on_append(from, append);
    if (!pulls_.is_asked_for(from, append)) return;
    adopt(append.term);
  } else if (append.term < term()) {
    local_.send(from, Ack{.term = term()});
    return;
  } else {
    adopt(append.term);
    if (leading()) return halt({"two copies lead in one term, so more than one disk was old at once"});
    election_.follow(from, append);
    successor_ = append.successor;
    pulls_.ask(false);
    if (disk_ == DiskState::vouched) disk_ = DiskState::used;
  }

  if (!intake_ || !intake_->takes(from, append.pull)) {
    intake_.emplace(local_, from, append.pull);
    intake_goal_ = append.end;
  }
  intake_->on_append(append, body);
  if (intake_->contradicted()) {
    halt({"the leader's log contradicts committed entries, so more than one disk was old at once"});
  } else if (append.take_over && can_lead() && has_all_of(local_.log(), append)) {
    intake_.reset();
    election_.stand(TakeoverCause::handed_over);
  }
}

void PeerCopy::on(CopyId from, const Ack& ack) {
  adopt(ack.term);
  if (ack.pull != from_leader) {
    pulls_.on_ack(from, ack);
  } else if (leading() && ack.term == term()) {
    as<Leadership>().on_ack(from, ack);
  }
}

void PeerCopy::on(CopyId from, const SignOfLife& sign) {
  if (sign.term != term() || sign.leads == leading()) return;
  if (sign.leads) {
    election_.excuse(from);
    local_.send(from, SignOfLife{term()});
  } else if (sign.start != 0) {
    as<Leadership>().on_support(from);
  }
}

void PeerCopy::write_signs_of_life(const Send& send) const {
  Bytes head;
  write_message(head, SignOfLife{term(), leading(), local_.start()});
  for (const CopyId peer : local_.peers()) {
    if (leading() || election_.leader() == peer) send(peer, head, nullptr);
  }
}

void PeerCopy::on(CopyId from, const VoteRequest& request) {
  if (!is<Voter>() && !leading()) return;
  // One save holds the term and the vote. An heir's is set aside for it, and given once its log is as good.
  const bool is_new = !request.pre_vote && request.term > term();
  if (is_new) adopt(request.term, request.as_heir || request.end >= end_of(local_.log()) ? from : none);
  if (!leading()) election_.on_request(from, request, is_new);
}

void PeerCopy::on(CopyId from, const VoteReply& reply) {
  adopt(reply.term);
  // An heir does not fetch from the late leader.
  if (election_.seconders().none() || election_.seconders()[from]) pulls_.saw(from, reply.end);
  election_.on_reply(from, reply);
}

void PeerCopy::on(CopyId from, const Hello& hello) {
  if (leading() && as<Leadership>().vacating().keeps_out(from)) return;
  // Incarnations have no order, because an old disk would repeat a number. A stale Hello voids good
  // acknowledgements too, which costs one round trip.
  Acquaintance& known = acquaintances_[from];
  if (known.incarnation != hello.incarnation) {
    known = {hello.incarnation, local_.new_nonce()};
    void_word_of(from);
  }
  if (takes_claim(from, hello)) {
    if (!is_named(from)) local_.marker().erase();  // A copy that had only paused would not have taken it.
    local_.witness(from, hello.claim, hello.found);
    learn_of_start(from, hello.claim, hello.started);
    if (local_.is_saving_starts()) known.claiming = hello;
  }
  answer(from, hello);
}

bool PeerCopy::takes_claim(CopyId from, const Hello& hello) const {
  if (hello.token != acquaintances_[from].token || hello.claim == 0 || is_shut_out(from, hello.claim))
    return false;
  if (local_.is_writer()) return is_named(from);
  if (local_.settings().has_peers_to_spare() || (is<Recovery>() && as<Recovery>().is_known_to_be_old()))
    return true;
  if (is_vacant(local_.places(), local_.roster(), from)) return false;
  return is_named(from) || places()[from].stage == Place::Stage::open;
}

void PeerCopy::answer(CopyId to, const Hello& hello) {
  std::optional<std::vector<EntryStamp>> stamps = local_.read_stamps(hello.stamps_wanted);
  if (!stamps) return;  // It will be asked again.
  std::optional<Starts> starts = local_.on_disk().starts;
  if (hello.starts_held == digest_of(*starts)) starts.reset();
  local_.send(to, Report{hello, term(), end_of(local_.log()), disk_, acquaintances_[to].token,
                         local_.on_disk().roster, started_, std::move(starts), local_.log().ballot().wrote_as,
                         local_.own_start(), std::move(*stamps), local_.on_disk().places,
                         is<Recovery>() && as<Recovery>().is_newcomer(), local_.on_disk().endings,
                         local_.is_original(), local_.log().ballot().is_torn});
}

void PeerCopy::answer_once_saved() {
  if (local_.is_saving_starts()) return;
  for (const CopyId peer : local_.peers()) {
    std::optional<Hello>& claiming = acquaintances_[peer].claiming;
    if (claiming) answer(peer, *std::exchange(claiming, std::nullopt));
    if (std::exchange(acquaintances_[peer].is_owed_census, false))
      local_.send(peer, Census{.term = term(), .places = local_.places(), .is_answer = true});
  }
}

void PeerCopy::on(CopyId from, const Report& report) {
  if (!is<Recovery>()) return;
  adopt(report.term);
  hear_of(report.places);
  if (!as<Recovery>().accepts(from, report)) return;
  if (shows_a_rival(from, report)) return give_way(report.started[local_.settings().self]);
  if (report.is_accepted()) pulls_.saw(from, report.end);
  as<Recovery>().on_report(from, report);
  if (as<Recovery>().is_blank()) disk_ = DiskState::blank;
  if (!trusts_rosters() || !as<Recovery>().counts(from)) return;
  if (local_.is_writer()) learn_of_places(report.places);
  // The sender's own number may be one that it has not claimed yet.
  for (const CopyId peer : local_.peers()) {
    if (peer != from && (is_named(peer) || local_.settings().has_peers_to_spare()) &&
        !is_closed(report.places, report.roster, peer))
      learn_of_start(peer, report.roster[peer], report.started[peer]);
  }
}

void PeerCopy::on(CopyId from, const Vouched& vouched) { marks_.on_message(from, vouched); }

void PeerCopy::on(CopyId from, const Census& census) {
  if (census.start == 0 || !(is<Voter>() || leading())) return;
  adopt(census.term);
  learn_of_places(census.places);
  if (!census.is_answer) {
    acquaintances_[from].is_owed_census = true;
  } else if (leading() && census.term == term()) {
    as<Leadership>().vacating().on_answer(from, census);
  }
}

void PeerCopy::on(CopyId from, const Pull& pull) {
  if (!leading() && trusts_rosters()) pulls_.on_pull(from, pull);
}

void PeerCopy::suspect(CopyId copy, Duration now) {
  if (!is_peer(copy)) return;
  begin_step(now);
  if (is<Halted>()) return;
  local_.note_broken_connection();
  election_.lose(copy);
  if (leading()) as<Leadership>().suspect(copy);
}

Duration PeerCopy::poll(Duration now) {
  begin_step(now);
  if (is<Halted>()) return forever;
  answer_once_saved();
  // A vouched log that named a start known to two disks from one bench would pass for part of their history.
  if (trusts_rosters()) marks_.answer();
  marks_.poll();
  if (is<AwaitingWitness>() && marks_.is_witnessed()) finish_vouch();
  if (is<Recovery>()) {
    as<Recovery>().poll();
    if (as<Recovery>().is_done()) finish_recovery();
  }
  if (is<Recovery>() && as<Recovery>().may_resume()) resume_on_mark();
  if (!leading()) poll_as_follower();
  if (leading()) poll_as_leader();
  check_role();
  local_.set_syncs_awaited(!leading() || as<Leadership>().awaits_own_sync());
  const Duration wake = local_.end_poll();
  lookout_.end_poll(wake);
  return wake;
}

void PeerCopy::poll_as_leader() {
  if (!as<Leadership>().is_cut_off())
    return as<Leadership>().poll(retiring_ || reluctant_, hurried_, lookout_.lapses(), handback_delays_);
  // If the others have only left first, all of them take this log when they start again.
  local_.settings().before_handover();
  step_down();
  local_.step_again();
}

bool PeerCopy::catch_up(Duration now) {
  constexpr std::int64_t portion = 256 * std::int64_t{1024};
  CatchUpAllowance& allowance = local_.allowance();
  if (!allowance.wanted) return false;
  allowance = {.bytes = portion};
  poll(now);
  return std::exchange(allowance.bytes, 0) < portion;
}

void PeerCopy::ask_for_places() {
  if (!is<Voter>() || election_.leader()) {
    ask_for_places_at_ = forever;
    return;
  }
  if (local_.has_come(ask_for_places_at_)) {
    for (const CopyId peer : local_.peers())
      local_.send(peer, Census{.term = term(), .places = local_.places()});
    ask_for_places_at_ = forever;
  }
  ask_for_places_at_ = std::min(ask_for_places_at_, local_.now() + local_.usual_election_timeout());
}

void PeerCopy::poll_as_follower() {
  if (local_.settings().has_peers_to_spare()) ask_for_places();
  const Term term_before = term();
  // It may have the only log that can win, so it cannot stay out for good.
  if (!reluctant_ || is<Recovery>() || election_.leader()) {
    others_turn_until_ = forever;
  } else {
    others_turn_until_ = std::min(others_turn_until_, local_.now() + 2 * local_.settings().election_timeout);
  }
  election_.poll(eligible(), !cold_);
  if (election_.has_won()) return take_lead();
  if (term() != term_before) intake_.reset();
  const bool short_of_entries =
      is<Recovery>() ? as<Recovery>().needs_entries() : election_.wants_better_log();
  pulls_.ask(short_of_entries && !election_.leader());
  election_.set_fetching(pulls_.asking());
  pulls_.serve();
  if (intake_ && intake_->poll({.counts = is<Voter>(),
                                .may_lead = local_.settings().may_lead,
                                .can_lead = can_lead(),
                                .ready = ready_,
                                .cold = cold_,
                                .hurried = hurried_,
                                .has_guest = has_guest_,
                                .stamp = lookout_.stamp(),
                                .lapses = lookout_.lapses()}))
    lookout_.on_answered();
}

bool PeerCopy::eligible() const {
  if (!is<Voter>() || !local_.settings().may_lead || retiring_ || !local_.has_room()) return false;
  if (reluctant_ && local_.now() < others_turn_until_) return false;
  return !local_.settings().pinned || local_.settings().self == 0;
}

bool PeerCopy::can_lead() const { return eligible() && holds_all_needed(local_.log()); }

std::optional<CopyId> PeerCopy::leader() const {
  return leading() ? local_.settings().self : election_.leader();
}

Status PeerCopy::status() const {
  Status status = status_of_role();
  status.vouched = disk_ == DiskState::vouched;
  return status;
}

Status PeerCopy::status_of_role() const {
  if (const auto* halted = std::get_if<Halted>(&role_)) {
    return {.role = Role::halted,
            .detail = halted->reason,
            .superseded = halted->superseded,
            .by_earlier = halted->by_earlier};
  }
  if (is<Recovery>()) return as<Recovery>().status();
  if (is<AwaitingWitness>()) return {Role::recovering, 0, "waiting to hear from another copy"};
  if (leading()) return as<Leadership>().status();
  if (pulls_.asking()) return {Role::candidate, 0, "fetching a better log before it leads"};
  if (election_.is_campaigning() && holds_all_needed(local_.log())) {
    return {Role::candidate, 0, "waiting for another copy's vote"};
  }
  if (local_.log().disk_full()) return {Role::follower, 0, "its disk is full"};
  if (!election_.leader()) return {Role::follower, 0, "waiting for a leader"};
  return {Role::follower, 0, holds_all_needed(local_.log()) ? "" : "catching up"};
}

bool PeerCopy::accepts_proposals() const { return leading() && as<Leadership>().accepts_proposals(); }

Index PeerCopy::propose(SharedBytes payload, Index needed_from) {
  invariant(leading(), "only a leader proposes");
  const Index index = local_.log().last() + 1;
  local_.append({.index = index, .term = term(), .needed_from = needed_from, .payload = std::move(payload)});
  return index;
}

}  // namespace tw::replication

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
    : local_(settings, log, std::move(send), now), disk_(disk_state_at_start(settings.origin, log)) {
  if (disk_ == DiskState::vouched || (disk_ == DiskState::used && settings.origin == Origin::kept)) {
    local_.save_incarnation(next_incarnation(log.ballot()), log.ballot().voted_for);
    local_.join();
    election_.join();
    awaits_witness_ = disk_ == DiskState::vouched;
    if (awaits_witness_) marks_.make();
  } else {
    recovery_.emplace(local_, disk_);
  }
}

bool PeerCopy::is_peer(CopyId copy) const {
  return copy < local_.settings().copies && copy != local_.settings().self;
}

bool PeerCopy::begin_step(Duration now) {
  if (!halted_ && local_.log().failure()) halt(*local_.log().failure());
  if (!halted_) local_.begin_step(now);
  return !halted_;
}

void PeerCopy::halt(std::string reason) {
  halted_ = std::move(reason);
  leadership_.reset();
  intake_.reset();
  election_.reset();
}

void PeerCopy::adopt(Term term) {
  if (term <= local_.term()) return;
  local_.save_vote(term, none);
  election_.reset();
  if (leadership_) election_.hold_back();
  leadership_.reset();
  if (intake_ && intake_->pull() == from_leader) intake_.reset();
}

void PeerCopy::receive(CopyId from, ByteView message, Duration now) {
  if (!is_peer(from)) throw DecodeError("a replication message came from no other copy of the shard");
  Message head = take_message(message);
  if (!begin_step(now)) return;
  if (const StartNumber* start = start_of(head)) {
    if (trusts_rosters() && !admits(from, *start)) return;
    if (is_shut_out(from, *start) && !std::holds_alternative<Report>(head)) return;
  }
  local_.heard(from, head);
  std::visit(Overloaded{[&](const Append& append) { on(from, append, message); },
                        [&](const auto& other) { on(from, other); }},
             head);
}

bool PeerCopy::trusts_rosters() const { return !recovery_ || recovery_->has_claimed(); }

bool PeerCopy::is_shut_out(CopyId copy, StartNumber start) const {
  return start != 0 && start < local_.roster()[copy];
}

bool PeerCopy::admits(CopyId from, StartNumber start) {
  if (is_shut_out(from, start)) {
    local_.send(from, Superseded{local_.roster()[from], started_[from]});
    return false;
  }
  learn_of_start(from, start, std::nullopt);
  return true;
}

void PeerCopy::learn_of_start(CopyId copy, StartNumber start, std::optional<Time> started) {
  if (start <= local_.roster()[copy]) return;
  started_[copy] = started;
  local_.save_in_roster(copy, start);
  void_word_of(copy);
  if (recovery_) recovery_->start_over();
}

void PeerCopy::void_word_of(CopyId copy) {
  election_.lose(copy);
  if (leadership_) leadership_->on_restarted(copy);
}

void PeerCopy::on(CopyId /*from*/, const Superseded& superseded) {
  if (recovery_ || superseded.by <= local_.start()) return;
  superseded_ = true;
  by_earlier_ = superseded.started && *superseded.started < local_.settings().started;
  halt("another process has taken this copy's place");
}

void PeerCopy::on(CopyId from, const Append& append, ByteView body) {
  if (awaits_witness_ || (recovery_ && !recovery_->is_writer())) return;
  if (append.pull != from_leader) {
    if (!pulls_.accept(from, append)) return;
    adopt(append.term);
  } else if (append.term < term()) {
    local_.send(from, Ack{.term = term()});
    return;
  } else {
    adopt(append.term);
    if (leadership_) return halt("two copies lead in one term, so more than one disk was old at once");
    election_.follow(from);
    heir_ = append.heir;
    pulls_.ask(false);
    if (disk_ == DiskState::vouched) disk_ = DiskState::used;
  }

  if (!intake_ || !intake_->takes(from, append.pull)) {
    intake_.emplace(local_, from, append.pull);
    intake_goal_ = append.end;
  }
  intake_->on_append(append, body);
  if (intake_->contradicted()) {
    halt("the leader's log contradicts committed entries, so more than one disk was old at once");
  } else if (append.take_over && can_lead() && has_all_of(local_.log(), append)) {
    intake_.reset();
    election_.stand();
  }
}

void PeerCopy::on(CopyId from, const Ack& ack) {
  adopt(ack.term);
  if (ack.pull != from_leader) {
    pulls_.on_ack(from, ack);
  } else if (leadership_ && ack.term == term()) {
    leadership_->on_ack(from, ack);
  }
}

void PeerCopy::on(CopyId from, const SignOfLife& sign) {
  if (sign.term != term() || sign.leads == leading()) return;
  if (sign.leads) {
    election_.follow(from);
    local_.send(from, SignOfLife{term()});
  } else if (sign.start != 0) {
    leadership_->on_support();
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
  if (recovery_ || awaits_witness_) return;
  if (!request.trial) adopt(request.term);
  if (!leadership_) election_.on_request(from, request);
}

void PeerCopy::on(CopyId from, const VoteReply& reply) {
  adopt(reply.term);
  pulls_.saw(from, reply.end);
  election_.on_reply(from, reply);
}

void PeerCopy::on(CopyId from, const Hello& hello) {
  // Incarnations have no order, because an old disk would repeat a number. A stale Hello voids good
  // acknowledgements too, which costs one round trip.
  Acquaintance& known = acquaintances_[from];
  if (known.incarnation != hello.incarnation) {
    known = {hello.incarnation, local_.new_nonce()};
    void_word_of(from);
  }
  if (hello.token == known.token && hello.claim != 0 && hello.claim >= local_.roster()[from]) {
    local_.witness(from, hello.claim);
    learn_of_start(from, hello.claim, hello.started);
    if (local_.is_saving_starts()) known.claiming = hello;
  }
  answer(from, hello);
}

void PeerCopy::answer(CopyId to, const Hello& hello) {
  std::optional<std::vector<EntryStamp>> stamps = local_.read_stamps(hello.stamps_wanted);
  if (!stamps) return;  // It will be asked again.
  std::optional<Starts> starts = local_.on_disk().starts;
  if (hello.starts_held == digest_of(*starts)) starts.reset();
  local_.send(to, Report{hello, term(), end_of(local_.log()), disk_, acquaintances_[to].token,
                         local_.on_disk().roster, started_, std::move(starts), local_.log().ballot().wrote_as,
                         local_.own_start(), std::move(*stamps)});
}

void PeerCopy::confirm_claims() {
  if (local_.is_saving_starts()) return;
  for (const CopyId peer : local_.peers()) {
    std::optional<Hello>& claiming = acquaintances_[peer].claiming;
    if (claiming) answer(peer, *std::exchange(claiming, std::nullopt));
  }
}

void PeerCopy::on(CopyId from, const Report& report) {
  if (!recovery_) return;
  adopt(report.term);
  if (!recovery_->accepts(from, report)) return;
  if (report.is_accepted()) pulls_.saw(from, report.end);
  recovery_->on_report(from, report);
  if (!trusts_rosters() || !recovery_->counts(from)) return;
  // The sender's own number may be one that it has not claimed yet.
  for (const CopyId peer : local_.peers()) {
    if (peer != from) learn_of_start(peer, report.roster[peer], report.started[peer]);
  }
}

void PeerCopy::on(CopyId from, const Vouched& vouched) { marks_.on_message(from, vouched); }

void PeerCopy::on(CopyId from, const Pull& pull) {
  if (!leadership_ && trusts_rosters()) pulls_.on_pull(from, pull);
}

void PeerCopy::suspect(CopyId copy, Duration now) {
  if (!is_peer(copy) || !begin_step(now)) return;
  election_.lose(copy);
  if (leadership_) leadership_->suspect(copy);
}

Duration PeerCopy::poll(Duration now) {
  if (!begin_step(now)) return forever;
  confirm_claims();
  marks_.poll();
  if (awaits_witness_ && marks_.is_witnessed()) {
    local_.save_as_writer();
    awaits_witness_ = false;
  }
  if (recovery_ && recovery_->poll()) {
    local_.join();
    recovery_.reset();
    disk_ = DiskState::used;
    election_.join();
  }
  if (!leadership_) poll_as_follower();
  if (leadership_ && !leadership_->poll(retiring_ || reluctant_, hurried_)) {
    leadership_.reset();
    local_.step_again();
  }
  return local_.end_poll();
}

bool PeerCopy::catch_up(Duration now) {
  constexpr std::int64_t portion = 256 * std::int64_t{1024};
  Allowance& allowance = local_.allowance();
  if (!allowance.wanted) return false;
  allowance = {.bytes = portion};
  poll(now);
  return std::exchange(allowance.bytes, 0) < portion;
}

void PeerCopy::poll_as_follower() {
  const Term term_before = term();
  // It may have the only log that can win, so it cannot stay out for good.
  if (!reluctant_ || recovery_ || election_.leader()) {
    others_turn_until_ = forever;
  } else {
    others_turn_until_ = std::min(others_turn_until_, local_.now() + 2 * local_.settings().election_timeout);
  }
  const bool won = election_.poll(eligible());
  if (won || term() != term_before) intake_.reset();
  // Nobody else can lead a pinned shard, so its leader fetches a better log instead of yielding to it.
  const bool short_of_entries =
      recovery_ ? recovery_->needs_entries() : local_.settings().pinned && election_.canvassing();
  pulls_.ask(short_of_entries && !election_.leader());
  if (pulls_.asking()) election_.withdraw();
  if (won) {
    pulls_.stop_serving();
    disk_ = DiskState::used;
    leadership_.emplace(local_);
    return;
  }
  pulls_.serve();
  if (intake_)
    intake_->poll(
        {.counts = !recovery_, .can_lead = can_lead(), .ready = ready_, .cold = cold_, .hurried = hurried_});
}

bool PeerCopy::eligible() const {
  if (recovery_ || awaits_witness_ || retiring_ || !local_.has_room()) return false;
  if (reluctant_ && local_.now() < others_turn_until_) return false;
  return local_.settings().pinned ? local_.settings().self == 0 : holds_all_needed(local_.log());
}

bool PeerCopy::can_lead() const { return eligible() && holds_all_needed(local_.log()); }

std::optional<CopyId> PeerCopy::leader() const {
  return leadership_ ? local_.settings().self : election_.leader();
}

Status PeerCopy::status() const {
  Status status = status_of_role();
  status.vouched = disk_ == DiskState::vouched;
  return status;
}

Status PeerCopy::status_of_role() const {
  if (halted_)
    return {.role = Role::halted, .detail = *halted_, .superseded = superseded_, .by_earlier = by_earlier_};
  if (recovery_) return recovery_->status();
  if (awaits_witness_) return {Role::recovering, 0, "waiting to hear from another copy"};
  if (leadership_) return leadership_->status();
  if (pulls_.asking()) return {Role::candidate, 0, "fetching a better log before it leads"};
  if (election_.canvassing() || election_.standing()) {
    return {Role::candidate, 0, "waiting for another copy's vote"};
  }
  if (local_.log().disk_full()) return {Role::follower, 0, "its disk is full"};
  if (!election_.leader()) return {Role::follower, 0, "waiting for a leader"};
  return {Role::follower, 0, holds_all_needed(local_.log()) ? "" : "catching up"};
}

bool PeerCopy::accepts_proposals() const { return leadership_ && leadership_->accepts_proposals(); }

Index PeerCopy::propose(SharedBytes payload, Index needed_from) {
  invariant(leading(), "only a leader proposes");
  const Index index = local_.log().last() + 1;
  local_.append({.index = index, .term = term(), .needed_from = needed_from, .payload = std::move(payload)});
  return index;
}

}  // namespace tw::replication

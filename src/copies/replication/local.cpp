#include "replication/local.hpp"

#include <boost/container_hash/hash.hpp>
#include <limits>
#include <tuple>

namespace tw::replication {
namespace {

constexpr Duration longest_election_timeout = std::chrono::seconds{1};
/// A silence of more timeouts than this was an outage, and the next one should be met as quickly.
constexpr int outage_after = 4;

}  // namespace

Local::Local(const Settings& settings, storage::Log& log, Send send, Duration now)
    : settings_(settings),
      log_(log),
      send_(std::move(send)),
      random_(boost::hash_value(std::tuple{settings.seed, settings.self, now.count()})),
      owner_now_(now),
      gatherer_(log),
      committed_(log.first() - 1) {
  for (CopyId copy = 0; copy < settings.copies; ++copy) {
    if (copy != settings.self) peers_.push_back(copy);
  }
  if (const Term latest = end_of(log).term; latest > term()) save_vote(latest, settings.self);
}

std::string Local::name_of(CopyId copy) const { return settings_.name_of(copy); }

void Local::send(CopyId to, const Message& message, const SharedBytes& body) {
  write_message(head_, message);
  send_(to, head_, body);
}

Nonce Local::new_nonce() { return random_() | 1U; }

Duration Local::random_wait(Duration limit) {
  return Duration{std::uniform_int_distribution<Duration::rep>(0, limit.count())(random_)};
}

void Local::begin_step(Duration now) {
  awake_ += std::clamp(now - owner_now_, Duration::zero(), 2 * settings_.heartbeat);
  owner_now_ = std::max(owner_now_, now);
  unsynced_.drop_through(log_.synced());
  unsettled_ = !settled();
  gatherer_.time_syncs(awake_);
  commit(log_.first() - 1);  // Only committed entries are ever trimmed.
  if (now > wake_at_) note_oversleeping(now - std::exchange(wake_at_, now));
  for (Habit& habit : lateness_) habit.forget_old_delays(awake_);
  silences_.forget_old_delays(awake_);
  new_terms_.forget_old_delays(awake_);
  // On hosts that are short of processor time, each election would cost a replay and so cause the next.
  settings_.election_timeout =
      std::max(usual_election_timeout_, std::min(2 * silences_.delay(), longest_election_timeout));
}

void Local::note_oversleeping(Duration late) {
  if (!settings_.has_heir()) return;
  for (Duration& most : overslept_) most = std::max(most, late);
  if (late > settings_.allowance / 4) alert_from_ = awake_ + settings_.allowance / 2;
  note_lateness(settings_.self, late);
}

void Local::note_lateness(CopyId copy, Duration delay) {
  if (settings_.has_heir() && delay > settings_.allowance)
    lateness_.at(copy).note(delay, awake_, usual_election_timeout_);
}

void Local::heard(CopyId from, const Message& message) {
  const Expected expected = std::exchange(expected_.at(from), {});
  const Duration silence = awake_ - expected.since;
  if (term() <= expected.through && silence > usual_election_timeout_ &&
      silence <= outage_after * settings_.election_timeout)
    silences_.note(silence, awake_, {});
  // A follower turns to the next leader, but a leader goes on until it hears of one.
  if (std::holds_alternative<Ack>(message)) expected_.at(from) = {awake_, term()};
  if (std::holds_alternative<Append>(message))
    expected_.at(from) = {awake_, std::numeric_limits<Term>::max()};
}

Duration Local::beat_by(Duration at) const {
  return at - past_grid(at + owner_now_ - awake_, settings_.heartbeat);
}

bool Local::due(Duration at) {
  if (at <= awake_) return true;
  next_step_ = std::min(next_step_, at);
  return false;
}

Duration Local::end_poll() {
  if (due(gatherer_.write_at())) write_gathered();
  const Duration wait = std::exchange(next_step_, forever) - awake_;
  wake_at_ = owner_now_ + std::clamp(wait, Duration::zero(), settings_.heartbeat);
  return wake_at_;
}

void Local::append(storage::Entry entry, Awaiting awaiting) {
  const std::size_t cost = cost_of(entry.payload);
  unsynced_.add(entry.index, cost);
  appended_bytes_ += cost;
  const bool can_wait = entry.index > awaiting.sync && entry.index <= awaiting.receipt;
  gatherer_.append(std::move(entry), can_wait ? beat_by(awake_ + longest_deferral) : awake_, awake_);
}

void Local::truncate_after(Index index) {
  log_.truncate_after(index);
  note_cut(index);
}

void Local::restart_after(Position position) {
  log_.restart_after(position.index, position.term);
  note_cut(0);
  commit(position.index);
}

void Local::note_cut(Index kept) {
  if (whole() && whole_by_ > std::max(kept, committed_)) doubt_ = new_nonce();
  unsynced_.drop_after(kept);
  uncommitted_need_.reset();
  ++cuts_;
  unsettled_ = true;
}

bool Local::has_room() const { return !log_.disk_full() && unsynced_.bytes() < max_unsynced_bytes; }

void Local::save_vote(Term term, CopyId voted_for) {
  if (settings_.has_heir() && this->term() > 0 && term > this->term()) new_terms_.note({}, awake_, {});
  storage::Ballot ballot = log_.ballot();
  ballot.term = term;
  ballot.voted_for = voted_for;
  log_.save_ballot(ballot);
  unsettled_ = true;
}

void Local::save_incarnation(std::uint64_t incarnation, CopyId voted_for) {
  storage::Ballot ballot = log_.ballot();
  ballot.voted_for = voted_for;
  ballot.incarnation = incarnation;
  log_.save_ballot(ballot);
  unsettled_ = true;
}

void Local::commit(Index index) {
  committed_ = std::max(committed_, index);
  if (!uncommitted_need_ && log_.last() >= log_.first())
    uncommitted_need_ = {log_.last(), log_.needed_from()};
  if (uncommitted_need_ && uncommitted_need_->stated_at <= committed_) {
    committed_need_ = uncommitted_need_->from;
    uncommitted_need_.reset();
  }
}

void Local::await(Index index, Awaited awaited) {
  if (awaited.held) awaiting_.receipt = index;
  if (awaited.committed) awaiting_.sync = index;
}

Index Local::catch_up_from() const {
  return std::max(log_.first(), std::min(committed_need_, committed_ + 1));
}

}  // namespace tw::replication

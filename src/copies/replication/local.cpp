#include "replication/local.hpp"

#include <boost/container_hash/hash.hpp>
#include <limits>
#include <tuple>

namespace tw::replication {
namespace {

constexpr std::size_t max_unsynced_bytes = 16 * mebibyte;
/// Acknowledgements wait for each save of the ballot.
constexpr Duration between_saved_commits = std::chrono::minutes{1};

void add_starts(std::vector<StartNumber>& to, std::span<const StartNumber> starts) {
  std::vector<StartNumber> all;
  std::ranges::set_union(to, starts, std::back_inserter(all));
  to.assign(all.end() - std::min<std::ptrdiff_t>(std::ssize(all), storage::starts_kept), all.end());
}

}  // namespace

Local::Local(const Settings& settings, storage::Log& log, Send send, Duration now)
    : settings_(settings),
      log_(log),
      send_(std::move(send)),
      random_(boost::hash_value(std::tuple{settings.seed, settings.self, now.count()})),
      owner_now_(now),
      committed_(log.first() - 1) {
  for (CopyId copy = 0; copy < settings.copies; ++copy) {
    if (copy != settings.self) peers_.push_back(copy);
  }
  if (const Term latest = end_of(log).term; latest > term()) save_vote(latest, settings.self);
}

std::string Local::name_of(CopyId copy) const {
  return copy < settings_.names.size() ? settings_.names[copy] : "copy " + std::to_string(copy);
}

void Local::send(CopyId to, Message message, const SharedBytes& body) {
  if (StartNumber* const start = start_of(message)) *start = start_;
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
  if (own_starts_on_disk_ && log_.settled()) own_starts_on_disk_.reset();
  commit(log_.first() - 1);  // Only committed entries are ever trimmed.
  patience_.forget_old_silences(awake_);
  settings_.election_timeout = patience_.timeout();
}

void Local::heard(CopyId from, const Message& message) {
  const Expected expected = std::exchange(expected_.at(from), {});
  if (term() <= expected.through) patience_.note_silence(awake_ - expected.since, awake_);
  // A follower turns to the next leader, but a leader goes on until it hears of one.
  const auto* sign = std::get_if<SignOfLife>(&message);
  if (std::holds_alternative<Ack>(message) || sign != nullptr) expected_.at(from) = {awake_, term()};
  if (std::holds_alternative<Append>(message) || (sign != nullptr && sign->leads))
    expected_.at(from) = {awake_, std::numeric_limits<Term>::max()};
}

bool Local::due(Duration at) {
  if (at <= awake_) return true;
  next_step_ = std::min(next_step_, at);
  return false;
}

Duration Local::end_poll() {
  const Duration wait = std::exchange(next_step_, forever) - awake_;
  return owner_now_ + std::clamp(wait, Duration::zero(), settings_.heartbeat);
}

void Local::append(storage::Entry entry) {
  const std::size_t cost = cost_of(entry.payload);
  unsynced_.add(entry.index, cost);
  appended_bytes_ += cost;
  log_.append(std::move(entry));
}

void Local::truncate_after(Index index) {
  forget_commit_after(index);
  log_.truncate_after(index);
  note_cut(index);
}

void Local::restart_after(Position position) {
  forget_commit_after(0);
  log_.restart_after(position.index, position.term);
  note_cut(0);
  commit(position.index);
}

void Local::commit(Index index) {
  if (index <= committed_) return;
  committed_ = index;
  if (log_.term_at(index) == term()) committed_in_its_term_ = {term(), index};
}

void Local::save_commit() {
  commit_saved_at_ = awake_;
  if (committed_in_its_term_ <= saved_commit() || !has_room()) return;
  storage::Ballot ballot = log_.ballot();
  ballot.committed = committed_in_its_term_;
  log_.save_ballot(ballot);
}

void Local::save_commit_now_and_then() {
  if (awake_ - commit_saved_at_ >= between_saved_commits) save_commit();
}

// A vouch may have given that entry up.
void Local::forget_commit_after(Index kept) {
  if (saved_commit().index <= kept) return;
  storage::Ballot ballot = log_.ballot();
  ballot.committed = {};
  log_.save_ballot(ballot);
}

void Local::note_cut(Index kept) {
  unsynced_.drop_after(kept);
  ++cuts_;
}

bool Local::has_room() const { return !log_.disk_full() && unsynced_.bytes() < max_unsynced_bytes; }

void Local::save_vote(Term term, CopyId voted_for) {
  storage::Ballot ballot = log_.ballot();
  ballot.term = term;
  ballot.voted_for = voted_for;
  log_.save_ballot(ballot);
}

void Local::save_incarnation(std::uint64_t incarnation, CopyId voted_for) {
  storage::Ballot ballot = log_.ballot();
  ballot.incarnation = incarnation;
  ballot.voted_for = voted_for;
  log_.save_ballot(ballot);
}

void Local::save_start(CopyId copy, StartNumber start) {
  storage::Ballot ballot = log_.ballot();
  ballot.roster.at(copy) = start;
  if (copy == settings_.self) ballot.own_end.reset();
  // One that has never claimed goes by a number that its disk does not hold.
  if (count_of(start) > 0) add_starts(ballot.starts.at(copy), {&start, 1});
  save_with_starts(ballot);
}

void Local::save_starts(const Starts& starts) {
  storage::Ballot ballot = log_.ballot();
  for (CopyId copy = 0; copy < max_copies; ++copy) add_starts(ballot.starts[copy], starts[copy]);
  if (ballot.starts != log_.ballot().starts) save_with_starts(ballot);
}

void Local::save_vouch(CopyId copy, const storage::Vouch& vouch) {
  storage::Ballot ballot = log_.ballot();
  if (std::ranges::binary_search(ballot.starts.at(copy), vouch.mark)) return;
  add_starts(ballot.starts[copy], {&vouch.mark, 1});
  if (copy == settings_.self) {
    ballot.own_end.reset();
  } else {
    std::vector<storage::Vouch>& vouches = ballot.vouches[copy];
    if (vouches.size() == storage::vouches_kept) vouches.erase(vouches.begin());
    vouches.push_back(vouch);
  }
  save_with_starts(ballot);
}

void Local::keep_own_end() {
  if (log_.ballot().own_end) return;
  storage::Ballot ballot = log_.ballot();
  ballot.own_end = end_of(log_);
  log_.save_ballot(ballot);
}

void Local::save_with_starts(const storage::Ballot& ballot) {
  if (!own_starts_on_disk_) own_starts_on_disk_ = starts()[settings_.self];
  log_.save_ballot(ballot);
}

Starts Local::starts_to_tell() const {
  Starts told = starts();
  if (own_starts_on_disk_) told[settings_.self] = *own_starts_on_disk_;
  return told;
}

StartNumber Local::new_start_number(std::uint64_t count) { return (count << 32U) | (new_nonce() >> 32U); }

}  // namespace tw::replication

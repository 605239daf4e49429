#include "replication/local.hpp"

#include <boost/container_hash/hash.hpp>
#include <limits>
#include <tuple>

#include "base/error.hpp"
#include "replication/disk_state.hpp"

namespace tw::replication {
namespace {

constexpr std::size_t max_unsynced_bytes = 16 * mebibyte;
/// Each copy asks for the ends of all logs, and a running one's moves on.
constexpr std::size_t stamps_remembered = 32;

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
  is_original_ = is_original_at_start(settings.origin, log);
  if (const Term latest = end_of(log).term; latest > term()) save_vote(latest, settings.self);
}

void Local::add_starts(std::vector<StartNumber>& to, std::span<const StartNumber> starts) const {
  for (const StartNumber start : starts) {
    if (std::ranges::count(to, start) == 0) to.push_back(start);
  }
  const auto kept = static_cast<std::ptrdiff_t>(storage::starts_kept_among(settings_.copies));
  if (std::ssize(to) > kept) to.erase(to.begin(), to.end() - kept);
}

void Local::send(CopyId to, Message message, const SharedBytes& body) {
  if (StartNumber* const start = start_of(message)) *start = start_;
  if (std::optional<Places>* const told = places_on(message);
      told != nullptr && start_ != 0 && settings_.has_peers_to_spare())
    *told = places();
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
  marker_.update();
  unsynced_.drop_through(log_.synced());
  if (before_save_ && log_.settled()) before_save_.reset();
  commit(log_.first() - 1);  // Only committed entries are ever trimmed.
  patience_.forget_old_silences(awake_);
  settings_.election_timeout = patience_.timeout();
}

void Local::heard(CopyId from, const Message& message) {
  heard_at_.at(from) = awake_;
  const Expected expected = std::exchange(expected_.at(from), {});
  if (term() <= expected.through) patience_.note_silence(awake_ - expected.since, awake_);
  // A follower turns to the next leader, but a leader goes on until it hears of one.
  const auto* sign = std::get_if<SignOfLife>(&message);
  if (std::holds_alternative<Ack>(message) || sign != nullptr) expected_.at(from) = {awake_, term()};
  if (std::holds_alternative<Append>(message) || (sign != nullptr && sign->leads))
    expected_.at(from) = {awake_, std::numeric_limits<Term>::max()};
}

void Local::wake_at(Duration at) {
  if (!has_come(at)) next_step_ = std::min(next_step_, at);
}

Duration Local::end_poll() {
  const Duration wait = std::exchange(next_step_, forever) - awake_;
  return owner_now_ + std::clamp(wait, Duration::zero(), settings_.heartbeat);
}

std::optional<std::vector<EntryStamp>> Local::read_stamps(const StampPlaces& places) {
  std::vector<EntryStamp> stamps;
  for (const Index index : places) {
    if (index < log_.first() || index > log_.last()) continue;
    const std::optional<EntryStamp> stamp = read_stamp(index);
    if (!stamp) return std::nullopt;
    stamps.push_back(*stamp);
  }
  return stamps;
}

std::optional<EntryStamp> Local::read_stamp(Index index) {
  for (const EntryStamp& stamp : stamps_read_) {
    if (stamp.position.index == index) return stamp;
  }
  const std::optional<storage::Entry> entry = log_.read(index);
  if (!entry) return std::nullopt;
  if (stamps_read_.size() == stamps_remembered) stamps_read_.erase(stamps_read_.begin());
  return stamps_read_.emplace_back(stamp_of(*entry));
}

void Local::append(storage::Entry entry) {
  const std::size_t cost = cost_of(entry.payload);
  unsynced_.add(entry.index, cost);
  appended_bytes_ += cost;
  log_.append(std::move(entry));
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

void Local::save(const storage::Ballot& ballot) {
  awaits_only_places_ = false;
  marker_.on_saving(ballot);
  log_.save_ballot(ballot);
}

void Local::note_cut(Index kept) {
  awaits_only_places_ = false;
  unsynced_.drop_after(kept);
  stamps_read_.clear();
  ++cuts_;
}

bool Local::has_room() const { return !log_.disk_full() && unsynced_.bytes() < max_unsynced_bytes; }

void Local::save_vote(Term term, CopyId voted_for) {
  storage::Ballot ballot = log_.ballot();
  ballot.term = term;
  ballot.voted_for = voted_for;
  save(ballot);
}

void Local::save_incarnation(std::uint64_t incarnation, CopyId voted_for) {
  storage::Ballot ballot = log_.ballot();
  ballot.incarnation = incarnation;
  ballot.voted_for = voted_for;
  save(ballot);
}

void Local::save_in_roster(CopyId copy, StartNumber start) {
  storage::Ballot ballot = log_.ballot();
  ballot.roster.at(copy) = start;
  save_with_starts(ballot);
}

void Local::save_place(CopyId peer, const Place& place) {
  invariant(is_writer_ && place > places().at(peer), "only a writer changes a place, and never back");
  storage::Ballot ballot = log_.ballot();
  ballot.places[peer] = place;
  const bool could_acknowledge = may_acknowledge();
  save_with_starts(ballot);
  awaits_only_places_ = could_acknowledge;
}

void Local::witness(CopyId peer, StartNumber start, const storage::Ending& found) {
  add_starts(witnessed_.at(peer), {&start, 1});
  storage::Ballot ballot = log_.ballot();
  add_starts(ballot.starts[peer], {&start, 1});
  std::vector<storage::Ending>& endings = ballot.endings[peer];
  if (found.writer != 0 && std::ranges::count(endings, found.writer, &storage::Ending::writer) == 0)
    endings.push_back(found);
  if (endings.size() > storage::endings_kept) endings.erase(endings.begin());
  save_with_starts(ballot);
}

void Local::doubt_unsure_vacancies() {
  storage::Ballot ballot = log_.ballot();
  if (ballot.has_sure_vacancies) return;
  for (Place& place : ballot.places) place.stage = std::min(place.stage, Place::Stage::closing);
  save_with_starts(ballot);
}

void Local::inherit_starts(const Starts& starts) {
  storage::Ballot ballot = log_.ballot();
  for (const CopyId peer : peers_) add_starts(ballot.starts[peer], starts[peer]);
  save_with_starts(ballot);
}

void Local::inherit_own_starts(std::vector<StartNumber> earlier) {
  storage::Ballot ballot = log_.ballot();
  std::vector<StartNumber>& own = ballot.starts[settings_.self];
  std::erase_if(earlier, [&](StartNumber start) { return std::ranges::count(own, start) > 0; });
  add_starts(earlier, own);
  own = std::move(earlier);
  save_with_starts(ballot);
}

void Local::keep_only_starts(Starts starts) {
  storage::Ballot ballot = log_.ballot();
  for (const CopyId peer : peers_) {
    add_starts(starts[peer], witnessed_[peer]);
    ballot.starts[peer] = std::move(starts[peer]);
  }
  save_with_starts(ballot);
}

void Local::save_with_starts(storage::Ballot ballot) {
  for (const CopyId peer : peers_) {
    Place& place = ballot.places[peer];
    ballot.roster[peer] = std::max(ballot.roster[peer], place.start);
    if (is_writer_) place = std::max(place, Place{.start = ballot.roster[peer], .holder = place.holder});
  }
  if (ballot.roster == roster() && ballot.starts == starts() && ballot.places == places() &&
      ballot.endings == log_.ballot().endings)
    return;
  if (!before_save_) before_save_ = log_.ballot();
  save(ballot);
}

void Local::choose_own_start(std::uint64_t count) {
  marker_.erase();
  own_start_ = (count << 32U) | least_claim | (new_nonce() >> 32U);
}

// Format 3 had no places, and listed each claim among the starts.
bool Local::has_unfinished_claim() const {
  const CopyId self = settings_.self;
  return roster()[self] > places()[self].start && std::ranges::count(starts()[self], roster()[self]) == 0;
}

void Local::write_on() {
  is_writer_ = true;
  found_ = {};
  save_with_starts(log_.ballot());
}

void Local::leave() {
  marker_.erase();
  start_ = own_start_ = 0;
  is_writer_ = false;
}

void Local::become_original() {
  if (std::exchange(is_original_, true)) return;
  storage::Ballot ballot = log_.ballot();
  ballot.is_duplicate = false;
  save(ballot);
}

void Local::save_doubt(Index from) {
  storage::Ballot ballot = log_.ballot();
  if (!ballot.is_torn && ballot.doubted_from == from) return;
  ballot.is_torn = false;
  ballot.doubted_from = from;
  save(ballot);
}

void Local::save_as_writer(const Places& news) {
  is_writer_ = true;
  storage::Ballot ballot = log_.ballot();
  ballot.places = later_of(ballot.places, news);
  ballot.places[settings_.self] = {.start = ballot.roster[settings_.self], .holder = settings_.holder};
  ballot.wrote_as = own_start_;
  ballot.has_sure_vacancies = true;
  ballot.birthmark = log_.birthmark();
  ballot.is_duplicate = !is_original_;
  add_starts(ballot.starts[settings_.self], {&own_start_, 1});
  save_with_starts(ballot);
}

}  // namespace tw::replication

#pragma once

#include <array>
#include <bitset>
#include <boost/container/static_vector.hpp>
#include <random>
#include <utility>

#include "replication/backlog.hpp"
#include "replication/boot_mark.hpp"
#include "replication/consensus.hpp"
#include "replication/messages.hpp"
#include "replication/patience.hpp"

namespace tw::replication {

/// The low half of a claim is random, above this.
inline constexpr std::uint64_t least_claim = std::uint64_t{1} << 31U;
/// The number that goes with a new holder. It is below any claim that follows `start`.
inline StartNumber naming_above(StartNumber start, Term term) {
  return ((count_of(start) + 1) << 32U) | std::min(term, least_claim - 1);
}

/// Whether that copy's place is closing or vacant, and no later process has claimed it.
inline bool is_closed(const Places& places, const Roster& roster, CopyId copy) {
  return places[copy].stage != Place::Stage::open && places[copy].start >= roster[copy];
}

inline bool is_vacant(const Places& places, const Roster& roster, CopyId copy) {
  return places[copy].stage == Place::Stage::vacant && is_closed(places, roster, copy);
}

/// Earlier than any timer cares about, yet safe to subtract from.
inline constexpr Duration long_ago = -forever / 4;

using CopySet = std::bitset<max_copies>;

/// The greatest value that at least `count` of them reach. There are that many.
template <class T>
T reached_by(std::size_t count, boost::container::static_vector<T, max_copies> values) {
  const auto nth = values.begin() + static_cast<std::ptrdiff_t>(count - 1);
  std::ranges::nth_element(values, nth, std::greater{});
  return *nth;
}

/// The bytes of catch-up that the owner has spare time for.
struct CatchUpAllowance {
  std::int64_t bytes = 0;
  bool wanted = false;
};

/// What every part of one copy shares: its log and commit index, its clock, and its way to the others.
class Local {
 public:
  using Peers = boost::container::static_vector<CopyId, max_copies - 1>;

  Local(const Settings& settings, storage::Log& log, Send send, Duration now);

  /// Its election timeout is the one in force, which `Patience` may have lengthened.
  [[nodiscard]] const Settings& settings() const { return settings_; }
  [[nodiscard]] Duration usual_election_timeout() const { return patience_.usual(); }
  void set_crowded(bool crowded) { is_crowded_ = crowded; }
  /// A dead process's last messages may yet come, and must not win it any forbearance.
  void note_broken_connection() { broken_at_ = now(); }
  /// How much longer than usual this copy bears a silence, since it is crowded. It then accuses nobody.
  [[nodiscard]] Duration forbearance() const {
    constexpr Duration span = std::chrono::milliseconds{400};
    return is_crowded_ && now() - broken_at_ > span ? span : Duration{};
  }
  [[nodiscard]] const Peers& peers() const { return peers_; }
  [[nodiscard]] std::string name_of(CopyId copy) const { return settings_.name_of(copy); }
  /// Puts this copy's start number on the message, once it has joined.
  void send(CopyId to, Message message, const SharedBytes& body = {});
  Nonce new_nonce();
  /// Uniform in [0, limit].
  Duration random_wait(Duration limit);

  /// Call first in each step, with the owner's clock.
  void begin_step(Duration now);
  /// Call for each message, after `begin_step`.
  void heard(CopyId from, const Message& message);
  [[nodiscard]] Duration heard_at(CopyId copy) const { return heard_at_[copy]; }
  /// Time spent awake. A long gap between steps counts as a short one, so that a copy which was itself paused
  /// does not blame the silence on others.
  [[nodiscard]] Duration now() const { return awake_; }
  [[nodiscard]] bool has_come(Duration at) const { return at <= awake_; }
  /// If `at` is still to come, the next step will be no later.
  void wake_at(Duration at);
  void step_again() { next_step_ = awake_; }
  /// Ends a poll, and returns when the next is due on the owner's clock.
  Duration end_poll();

  CatchUpAllowance& allowance() { return allowance_; }

  [[nodiscard]] const storage::Log& log() const { return log_; }
  std::optional<storage::Entry> read(Index index) { return log_.read(index); }
  void set_syncs_awaited(bool awaited) { log_.set_syncs_awaited(awaited); }
  /// Of the entries that the log holds there. Nothing while one is being read.
  std::optional<std::vector<EntryStamp>> read_stamps(const StampPlaces& places);
  void append(storage::Entry entry);
  void truncate_after(Index index);
  void restart_after(Position position);
  /// How often the log has been truncated or restarted.
  [[nodiscard]] std::uint64_t cuts() const { return cuts_; }
  [[nodiscard]] std::uint64_t appended_bytes() const { return appended_bytes_; }
  [[nodiscard]] std::size_t unsynced_bytes() const { return unsynced_.bytes(); }
  /// Its term, its vote and its cuts are on disk. Places may be on their way.
  [[nodiscard]] bool may_acknowledge() const { return log_.settled() || awaits_only_places_; }
  /// Whether the disk keeps up well enough to be given more.
  [[nodiscard]] bool has_room() const;

  [[nodiscard]] Term term() const { return log_.ballot().term; }
  void save_vote(Term term, CopyId voted_for);
  void save_incarnation(std::uint64_t incarnation, CopyId voted_for);
  [[nodiscard]] const Roster& roster() const { return log_.ballot().roster; }
  void save_in_roster(CopyId copy, StartNumber start);
  /// While this process is the writer, each peer's place has that peer's start in the roster.
  [[nodiscard]] const Places& places() const { return log_.ballot().places; }
  [[nodiscard]] bool is_closed(CopyId copy) const { return replication::is_closed(places(), roster(), copy); }
  /// For a writer, and a later place than it has.
  void save_place(CopyId peer, const Place& place);
  [[nodiscard]] const Starts& starts() const { return log_.ballot().starts; }
  /// Saves a start that its own process has told this one of, and what that process found.
  void witness(CopyId peer, StartNumber start, const storage::Ending& found = {});
  /// The log as this process took it over. It names no writer if that one's run goes on.
  [[nodiscard]] const storage::Ending& found() const { return found_; }
  /// For a disk that is taken at its word. A leader gives such a place up again if it is still silent.
  void doubt_unsure_vacancies();
  /// Saves them beside those that are known.
  void inherit_starts(const Starts& starts);
  /// Those of the disks that this one replaces, which its peers would otherwise forget as they restart.
  void inherit_own_starts(std::vector<StartNumber> earlier);
  /// Of the peers' starts, keeps only these and the ones that this process has witnessed.
  void keep_only_starts(Starts starts);
  [[nodiscard]] bool is_saving_starts() const { return before_save_.has_value(); }
  /// Its roster, starts and places are those that a power loss would leave.
  [[nodiscard]] const storage::Ballot& on_disk() const {
    return before_save_ ? *before_save_ : log_.ballot();
  }

  /// The claim or mark of this process, or zero.
  [[nodiscard]] StartNumber own_start() const { return own_start_; }
  /// It is unlike any other that counts as many starts as `count`.
  void choose_own_start(std::uint64_t count);
  /// Its last claim may have reached one peer and not the other, in this process or an earlier one.
  [[nodiscard]] bool has_unfinished_claim() const;
  /// Call once `own_start` is on other disks, and before the log is written.
  void save_as_writer(const Places& news);
  /// The process before this one in the same node was the writer.
  void write_on();
  [[nodiscard]] bool is_writer() const { return is_writer_; }
  /// Its files are those that the shard's history was written to, as far as it knows, and no copy of them.
  [[nodiscard]] bool is_original() const { return is_original_; }
  /// Its log is now as good as an original's.
  void become_original();
  /// Sets the ballot's `doubted_from`, and ends its `is_torn`.
  void save_doubt(Index from);
  Marker& marker() { return marker_; }
  /// From now on it is as if this process had only just started.
  void leave();
  /// From now on it goes by its own number in the roster.
  void join() { start_ = last_start(); }
  /// A copy that was vouched for at its first start has claimed none, and goes by 1.
  [[nodiscard]] StartNumber last_start() const { return std::max<StartNumber>(roster()[settings_.self], 1); }
  /// Zero until it has joined.
  [[nodiscard]] StartNumber start() const { return start_; }

  [[nodiscard]] Index committed() const { return committed_; }
  void commit(Index index) { committed_ = std::max(committed_, index); }

 private:
  /// A copy should be heard again within a heartbeat, unless the term goes past `through`.
  struct Expected {
    Duration since = long_ago;
    Term through = 0;
  };

  void save(const storage::Ballot& ballot);
  std::optional<EntryStamp> read_stamp(Index index);
  void add_starts(std::vector<StartNumber>& to, std::span<const StartNumber> starts) const;
  void note_cut(Index kept);
  void save_with_starts(storage::Ballot ballot);

  Settings settings_;
  storage::Log& log_;
  Marker marker_{settings_.boot_mark, log_};
  Send send_;
  Peers peers_;
  Bytes head_;
  std::mt19937_64 random_;

  StartNumber start_ = 0;
  StartNumber own_start_ = 0;
  bool is_writer_ = false;
  bool is_original_ = false;
  bool awaits_only_places_ = false;
  Starts witnessed_;
  storage::Ending found_{log_.ballot().wrote_as, end_of(log_)};
  std::optional<storage::Ballot> before_save_;  // While a save of the roster or of starts is under way.
  Duration owner_now_;
  Duration awake_{};
  Duration next_step_ = forever;
  std::array<Expected, max_copies> expected_;
  std::array<Duration, max_copies> heard_at_{};
  bool is_crowded_ = false;
  Duration broken_at_ = long_ago;
  Patience patience_{settings_.election_timeout};

  CatchUpAllowance allowance_;
  std::vector<EntryStamp> stamps_read_;  // Two large entries may never be in memory at once.
  Backlog unsynced_;
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t cuts_ = 0;
  Index committed_ = 0;
};

}  // namespace tw::replication

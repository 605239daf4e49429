#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <random>
#include <utility>

#include "replication/backlog.hpp"
#include "replication/consensus.hpp"
#include "replication/messages.hpp"
#include "replication/patience.hpp"

namespace tw::replication {

/// The high half of a start number counts starts, and the low half is random.
inline std::uint64_t count_of(StartNumber start) { return start >> 32U; }

/// Earlier than any timer cares about, yet safe to subtract from.
inline constexpr Duration long_ago = -forever / 4;

/// The bytes of catch-up that the owner has spare time for.
struct CatchUpAllowance {
  std::int64_t bytes = 0;
  bool wanted = false;
};

/// What every part of one copy shares: its log and commit index, its clock, and its way to the others.
class Local {
 public:
  Local(const Settings& settings, storage::Log& log, Send send, Duration now);

  /// Its election timeout is the one in force, which `Patience` may have lengthened.
  [[nodiscard]] const Settings& settings() const { return settings_; }
  [[nodiscard]] Duration usual_election_timeout() const { return patience_.usual(); }
  [[nodiscard]] const auto& peers() const { return peers_; }
  [[nodiscard]] std::string name_of(CopyId copy) const;
  /// Puts this copy's start number on the message, once it has joined.
  void send(CopyId to, Message message, const SharedBytes& body = {});
  Nonce new_nonce();
  /// Uniform in [0, limit].
  Duration random_wait(Duration limit);

  /// Call first in each step, with the owner's clock.
  void begin_step(Duration now);
  /// Call for each message, after `begin_step`.
  void heard(CopyId from, const Message& message);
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
  /// Of the entries that the log holds there. Nothing while one is being read.
  std::optional<std::vector<EntryStamp>> read_stamps(const StampPlaces& places);
  void append(storage::Entry entry);
  void truncate_after(Index index);
  void restart_after(Position position);
  /// How often the log has been truncated or restarted.
  [[nodiscard]] std::uint64_t cuts() const { return cuts_; }
  [[nodiscard]] std::uint64_t appended_bytes() const { return appended_bytes_; }
  [[nodiscard]] std::size_t unsynced_bytes() const { return unsynced_.bytes(); }
  /// Whether the disk keeps up well enough to be given more.
  [[nodiscard]] bool has_room() const;

  [[nodiscard]] Term term() const { return log_.ballot().term; }
  void save_vote(Term term, CopyId voted_for);
  void save_incarnation(std::uint64_t incarnation, CopyId voted_for);
  [[nodiscard]] const Roster& roster() const { return log_.ballot().roster; }
  void save_in_roster(CopyId copy, StartNumber start);
  [[nodiscard]] const Starts& starts() const { return log_.ballot().starts; }
  /// Saves a start that its own process has told this one of.
  void witness(CopyId peer, StartNumber start);
  /// Saves them beside those that are known.
  void inherit_starts(const Starts& starts);
  /// Of the peers' starts, keeps only these and the ones that this process has witnessed.
  void keep_only_starts(Starts starts);
  [[nodiscard]] bool is_saving_starts() const { return before_save_.has_value(); }
  /// Its roster and starts are those that a power loss would leave.
  [[nodiscard]] const storage::Ballot& on_disk() const {
    return before_save_ ? *before_save_ : log_.ballot();
  }

  /// The claim or mark of this process, or zero.
  [[nodiscard]] StartNumber own_start() const { return own_start_; }
  /// It is unlike any other that counts as many starts as `count`.
  void choose_own_start(std::uint64_t count);
  /// Call once `own_start` is on other disks, and before the log is written.
  void save_as_writer();
  /// From now on it goes by its own number in the roster.
  void join() { start_ = std::max<StartNumber>(roster()[settings_.self], 1); }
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

  void note_cut(Index kept);
  void save_with_starts(const storage::Ballot& ballot);

  Settings settings_;
  storage::Log& log_;
  Send send_;
  boost::container::static_vector<CopyId, max_copies - 1> peers_;
  Bytes head_;
  std::mt19937_64 random_;

  StartNumber start_ = 0;
  StartNumber own_start_ = 0;
  Starts witnessed_;
  std::optional<storage::Ballot> before_save_;  // While a save of the roster or of starts is under way.
  Duration owner_now_;
  Duration awake_{};
  Duration next_step_ = forever;
  std::array<Expected, max_copies> expected_;
  Patience patience_{settings_.election_timeout};

  CatchUpAllowance allowance_;
  Backlog unsynced_;
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t cuts_ = 0;
  Index committed_ = 0;
};

}  // namespace tw::replication

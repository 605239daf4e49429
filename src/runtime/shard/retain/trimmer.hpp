#pragma once

#include <deque>
#include <map>

#include "history/bookmarks.hpp"
#include "protocol/standing.hpp"
#include "shard/recover/round.hpp"
#include "shard/retain/room.hpp"

namespace tw::shard {

inline constexpr Duration between_trims = std::chrono::milliseconds{250};

/// Lets go of the entries of one copy's log that nobody needs and the replay window has passed.
class Trimmer {
 public:
  Trimmer(const ShardSpec& spec, storage::Log& log, Room& room, const history::Bookmarks* bookmarks = nullptr)
      : spec_(spec), log_(log), room_(room), bookmarks_(bookmarks) {}

  /// A process that has seen no round yet learns from this one whether the log holds a backlog.
  void start_from(const Round& round);
  /// Entries from `unkept_from` on have incidents that are not kept elsewhere yet.
  void trim(const Round& round, Index unkept_from, Time now);
  /// As protocol::KeepLog says. Like the replay window, those entries give way before the quota is reached.
  void keep_for(std::uint64_t backup, std::optional<Index> from);
  /// If not, the log may lack entries that the replay window still covers.
  [[nodiscard]] bool holds_whole_window() const { return log_.first() <= aged_ + 1; }
  /// This copy has itself given up the part that it lacks, for lack of room.
  [[nodiscard]] bool has_cut_window() const { return cut_before_ >= log_.first(); }
  /// Set for as long as the lack of room keeps cutting into the replay window.
  [[nodiscard]] const std::optional<protocol::WindowCut>& window_cut() const { return window_cut_; }

 private:
  struct Mark {
    Index index = 0;  // This entry and those before it were written by `time`.
    Time time{};
  };

  struct Kept {
    Index from = 0;
    std::int64_t trims_left = 0;
  };

  /// Counts a trim against each backup's lease, and returns the first entry that any still needs.
  Index kept_for_backups();
  /// The first entry that the replay window still covers.
  Index window_start(Time now);
  std::optional<Time> sealed_at(Index index);
  /// The first entry of the window that there is room for, if that is short.
  [[nodiscard]] std::optional<Index> affordable_from() const;
  void thin(const Round& round, Index unwanted_before);
  void watch_window(bool pressed, Index unwanted_before, Time now);

  const ShardSpec& spec_;
  storage::Log& log_;
  Room& room_;
  const history::Bookmarks* bookmarks_;
  std::deque<Mark> marks_;
  std::map<std::uint64_t, Kept> backups_;
  Index aged_ = 0;
  Index thinned_before_ = 0;
  Index unkept_from_ = 0;
  std::uint64_t trims_held_up_ = 0;
  Index checkpoint_ = 0;
  Index cut_before_ = 0;
  std::optional<Time> whole_since_;  // The last cut, or else the first trim.
  std::optional<protocol::WindowCut> window_cut_;
  std::optional<Round> thinned_for_;
};

}  // namespace tw::shard

#pragma once

#include <string>

#include "history/settings.hpp"
#include "model/shard_spec.hpp"
#include "replication/consensus.hpp"
#include "shard/retain/counted_shelf.hpp"

namespace tw::shard {

/// What one copy stores, in its log and on the shelf, against what it may.
class Room {
 public:
  /// What may still be written once a shard has been told to wait: its uncommitted work and its senders'
  /// windows.
  static constexpr std::uint64_t reserve = std::uint64_t{128} << 20U;
  /// Deadlines may use it down to this.
  static constexpr std::uint64_t last_reserve = reserve / 4;

  Room(const Retention& retention, const storage::Log& log, const CountedShelf& shelf,
       const replication::Consensus& consensus)
      : quota_(retention.quota_bytes),
        window_(retention.replay_window),
        least_window_(retention.least_window),
        log_(log),
        shelf_(shelf),
        consensus_(consensus) {}

  void set_limits(const history::SharedSettings& settings) {
    quota_ = settings.quota_bytes;
    window_ = settings.replay_window;
    least_window_ = settings.least_window;
  }
  /// These two are as the settings have them.
  [[nodiscard]] Duration replay_window() const { return window_; }
  [[nodiscard]] Duration least_window() const { return std::min(window_, least_window_); }

  /// Whether something still needs entries from before the previous round.
  void set_pinned(bool pinned) { pinned_ = pinned; }
  [[nodiscard]] bool has_backlog() const { return pinned_ || shelf_.stored_bytes() > usual_shelved_bytes; }

  [[nodiscard]] std::uint64_t used() const { return log_.stored_bytes() + shelf_.stored_bytes(); }
  /// The most that it can store and still leave that much, and a share of the rest, on each disk that a
  /// commit needs.
  [[nodiscard]] std::uint64_t disk_limit(std::uint64_t reserved) const;
  /// For a backlog that is less than the file allows if a disk is nearly full: a full disk could not even
  /// record that the backlog has been delivered, and other shards commit to it too.
  [[nodiscard]] std::uint64_t quota() const;
  [[nodiscard]] bool at_quota() const { return used() >= quota(); }
  [[nodiscard]] std::string describe_quota() const;
  /// The most that readers which allow a gap may be owed together. The rest is for the replay window, and for
  /// what is written until a cut has been trimmed.
  [[nodiscard]] std::uint64_t share_for_gaps() const { return std::max(quota(), small_backlog()) / 2; }
  /// One of this size is not what fills a disk, and is not worth a deadline or a gap.
  [[nodiscard]] std::uint64_t small_backlog() const { return std::min(quota_, std::uint64_t{8} << 20U); }

 private:
  /// Many readers can shelve far more than this before a round shows them as stragglers.
  static constexpr std::uint64_t usual_shelved_bytes = std::uint64_t{4} << 20U;

  std::uint64_t quota_;
  Duration window_;
  Duration least_window_;
  const storage::Log& log_;
  const CountedShelf& shelf_;
  const replication::Consensus& consensus_;
  bool pinned_ = false;
};

}  // namespace tw::shard

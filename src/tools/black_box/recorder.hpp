#pragma once

#include "black_box/fresh_entries.hpp"
#include "black_box/store.hpp"

namespace tw::black_box {

/// Copies the chosen federates' records from a node's logs to its black box. It follows the logs' files as
/// any tool does, so no shard waits for it, or keeps anything for it. No call throws.
class Recorder {
 public:
  using FreshOf = std::function<FreshEntries&(ShardId)>;

  /// `node` outlives it.
  Recorder(const folder::FolderView& node, FreshOf fresh_of) : node_(node), fresh_of_(std::move(fresh_of)) {}

  /// Until the settings are `certain` it only reads ahead, since an outdated size would delete too much.
  void set(const BlackBoxSpec& spec, bool certain);
  /// Does a little for each of the shards that the node has a copy of. Returns whether there is more.
  bool poll(const std::vector<const ShardSpec*>& held, Duration now);
  /// Records all that is known to be committed, for a node that is leaving.
  void finish(const std::vector<const ShardSpec*>& held, Duration now);
  /// For a generation that is over: records the rest of each shard that it has begun on. `ends` is by shard.
  void finish_generation(const std::vector<storage::Position>& ends, Duration now);
  /// Goes on from "the black box". Empty if all is well.
  [[nodiscard]] std::string failure(Duration now) const { return now < failure_shown_until_ ? failure_ : ""; }

 private:
  struct Follower {
    std::unique_ptr<storage::LogReader> log;
    std::unique_ptr<BlockMaker> maker;
    std::deque<Block> unwritten;
    Index read = 0;
    Index committed = 0;
    /// When the box's last entry was sealed, until the log is known to have that entry.
    std::optional<WallTime> recorded_until;
    bool has_other_history = false;
    std::optional<Duration> caught_up_at;
    Duration retry_at{};

    [[nodiscard]] bool has_block_to_write() const {
      return unwritten.size() > 1 && unwritten.front().label.last <= committed;
    }
  };

  const Members& chosen_in(ShardId shard);
  Follower& follower_of(ShardId shard);
  bool follow(const ShardSpec& shard, Follower& follower, Duration now);
  bool open_log(const ShardSpec& shard, Follower& follower);
  bool read_some(ShardId shard, Follower& follower, Duration now);
  void compare_with_box(Follower& follower) const;
  void set_box_aside(WallTime recorded_until, Duration now);
  void drop_uncommitted(Follower& follower) const;
  /// The last block may still grow, unless `follower` is to read no further.
  void write_committed(ShardId shard, Follower& follower, bool ends, Duration now);
  bool attempt(Duration now, const std::function<void()>& work);
  void fail(std::string failure, Duration until);

  const folder::FolderView& node_;
  FreshOf fresh_of_;
  BlackBoxSpec spec_;
  bool is_certain_ = false;
  std::vector<Members> chosen_;  // By shard, once it has been worked out.
  std::optional<Store> store_;
  std::map<ShardId, Follower> followers_;
  Duration retry_at_{};
  Duration expire_at_{};
  std::string failure_;
  Duration failure_shown_until_{};
};

}  // namespace tw::black_box

#pragma once

#include <list>

#include "simulation/world.hpp"

namespace tw::simulation {

/// An entry as its leader wrote it, with what only the simulator can know.
struct Written {
  storage::Entry entry;
  Term previous_term = 0;
  NodeId author = 0;
  Time time{};                  // True time.
  Time local_time{};            // The author's clock.
  std::uint32_t synced_on = 0;  // A bit for each node.
  Time safe_at = forever;       // When a majority had synced it. It was not committed before.
};

struct Sent {
  Tag tag;
  std::uint64_t content = 0;
  Index entry = 0;
};

/// One shard's whole history, however much of it has been trimmed from the disks.
struct History {
  std::vector<Written> entries;             // From entry 1.
  std::vector<std::vector<Sent>> channels;  // The messages on each of its own.

  /// `forever` if there is no such entry.
  [[nodiscard]] Time safe_at(Index index) const {
    return index == 0 ? Time::min() : index <= entries.size() ? entries[index - 1].safe_at : forever;
  }
};

/// Keeps every entry that any leader ever wrote, and checks that copies store and read back only those.
class Chronicle final : public sim::LogProbe {
 public:
  explicit Chronicle(World& world);

  /// For each shard, what leads up to the latest entry that reached a majority.
  [[nodiscard]] std::vector<History> histories();

  [[nodiscard]] std::uint64_t entries_written() const { return written_; }
  [[nodiscard]] Index last_safe(ShardId shard) const { return tips_[shard].second; }

 private:
  void appended(NodeId node, ShardId shard, const storage::Entry& entry, Term previous_term) override;
  void synced(NodeId node, ShardId shard, Index index, Term term) override;
  void was_read(NodeId node, ShardId shard, const storage::Entry& entry) override;

  Written* find(ShardId shard, Index index, Term term);
  void compare(NodeId node, ShardId shard, const storage::Entry& entry);
  History history_of(const ShardSpec& shard);

  World& world_;
  std::vector<std::deque<std::list<Written>>> versions_;  // By shard, then by index.
  std::vector<std::pair<Term, Index>> tips_;
  std::uint64_t written_ = 0;
  std::uint64_t thin_reads_ = 0;
  std::uint64_t thin_copies_ = 0;
};

}  // namespace tw::simulation

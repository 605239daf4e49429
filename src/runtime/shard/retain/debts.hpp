#pragma once

#include <vector>

#include "link/exports.hpp"
#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Counts the bytes that the log keeps for each reader outside the shard. Those with an allowance of their
/// own are always counted, and the others from when the shard is full. The counts are in each checkpoint, and
/// a new leader goes on from there. They err on the low side, by about an eighth.
class Debts {
 public:
  Debts(const LeaderParts& parts, history::Debts& debts, const link::Exports& exports);

  /// Forgets what has been taken, and sets how far to count.
  void review(bool is_full);
  /// Reads a little of the log. Returns whether it did.
  bool count();
  [[nodiscard]] bool is_current() const { return debts_.counted >= count_through_; }

  /// Only of readers that are behind.
  [[nodiscard]] const std::vector<history::Debt>& all() const { return debts_.all; }
  void forget_taken();
  /// The first message that the reader may lack.
  [[nodiscard]] history::Cursor place_of(history::ReaderId reader) const;

 private:
  struct Written {
    std::vector<std::uint64_t> by_channel;
    std::vector<std::uint64_t> by_sink;
    std::uint64_t for_sinks = 0;     // Those that allow no gap.
    std::uint64_t headers = 0;       // Every reader that is behind keeps these.
    std::uint64_t idle_headers = 0;  // Of entries with no work.
  };

  [[nodiscard]] std::vector<history::ReaderId> watched() const;
  void count_entry(ByteView batch);
  [[nodiscard]] std::uint64_t written_for(history::ReaderId reader) const;
  void add(history::ReaderId reader, history::Debt::Portion portion);

  LeaderParts parts_;
  history::Debts& debts_;
  const link::Exports& exports_;
  bool has_sink_with_allowance_;
  bool is_full_ = false;
  Index count_through_ = 0;
  Index released_at_review_ = 0;
  Written written_;  // In the entries of one call of `count`.
};

std::uint64_t bytes_of(const history::Debt& debt);
Allowance allowance_of(const LeaderParts& parts, history::ReaderId reader);

}  // namespace tw::shard

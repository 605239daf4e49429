#pragma once

// A black box holds a shard's own log entries, without the records that the chosen federates can be replayed
// without. So whatever reads a log reads these too.

#include <deque>
#include <set>

#include "base/wall_time.hpp"
#include "history/batch.hpp"
#include "model/shard_spec.hpp"
#include "storage/log_reader.hpp"

namespace tw::black_box {

/// Positions in ShardSpec::federates, ascending.
using Members = std::vector<std::uint32_t>;

Members joined(const Members& some, const Members& more);
Members without(const Members& all, const Members& some);
Members in_both(const Members& some, const Members& others);

/// `is_chosen` has a flag for each FederateId.
Members members_of(const ShardSpec& shard, const std::vector<bool>& is_chosen);

/// A replay that starts this long before a moment has the snapshots of all but stragglers by then.
inline constexpr Duration two_rounds = std::chrono::seconds{25};

inline constexpr std::size_t most_block_bytes = std::size_t{8} << 20U;

inline history::BatchHeader header_of(ByteView batch) { return history::take_header(batch); }

/// Throws as the reader does.
storage::Entry entry_at(storage::LogReader& log, Index index);

struct HeldSeat {
  std::string holder;
  std::uint32_t federate = 0;
};

/// What is known of a block without unpacking it.
struct Label {
  Index first = 0;
  Index last = 0;
  WallSpan sealed;
  bool starts_round = false;
  Members federates;
  std::vector<HeldSeat> seats;
  Members stepped;
  std::vector<history::Straggler> stragglers;  // Those that its round has no snapshot of.
  std::optional<std::vector<CodeId>> codes;    // Those of the Block, once it is packed.

  static constexpr std::size_t format_4_fields = 6;
};

/// A run of entries, usually from one round of snapshots to the next.
struct Block {
  Label label;
  std::vector<Bytes> batches;
  std::size_t bytes = 0;
  std::set<CodeId> codes;
  bool has_incident = false;
};

/// Cuts batches down to what concerns some federates. A batch that it has cut can be cut again, for fewer.
class Sieve {
 public:
  Sieve(const ShardSpec& shard, const Members& federates);

  /// Gives a block of that one batch, without its place. Throws DecodeError.
  Block sift(ByteView batch);

 private:
  class Pass;

  std::vector<std::uint8_t> keeps_federate_;
  std::vector<std::uint8_t> is_rerun_;
  std::vector<std::uint8_t> keeps_channel_;
  history::Writer kept_;
};

/// Gathers a log's entries into blocks.
class BlockMaker {
 public:
  BlockMaker(const ShardSpec& shard, Members federates, WallTime origin, std::size_t most_bytes);

  /// Adds the entry to the last of `blocks`, or begins another. A thin one is left out. Throws DecodeError.
  void add(const storage::Entry& entry, std::deque<Block>& blocks);

 private:
  Members federates_;
  Sieve sieve_;
  WallTime origin_;
  std::size_t most_bytes_;
  Index next_ = 0;
};

}  // namespace tw::black_box

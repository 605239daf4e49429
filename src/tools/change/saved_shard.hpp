#pragma once

// All that one copy of a shard still owes the future, read from its log. It uses the shard's own numbers.

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/code_store.hpp"
#include "base/shelf.hpp"
#include "history/old_notes.hpp"
#include "model/shard_spec.hpp"
#include "replication/witness.hpp"
#include "storage/log_reader.hpp"

namespace tw::change {

/// The `state_version` of a snapshot whose federate has never run, and so starts from its initial state.
inline constexpr std::uint32_t never_ran = none;

/// It is before every event, so nothing is short of it.
inline constexpr Tag no_stop_yet{Time{-1}};

/// A message that another shard may not have.
struct Sent {
  Index entry = 0;
  Channel channel = 0;
  history::QueuedMessage message;
};

/// A message that a sink may not have had.
struct Owed {
  std::uint32_t federate = 0;
  std::uint32_t input = 0;
  bool tardy = false;
  history::QueuedMessage message;
};

/// A federate whose state could not be brought up to the end of the log. Its inputs are right all the same.
struct Unreadable {
  std::uint32_t federate = 0;
  std::string reason;
};

struct SavedShard {
  ShardId id = 0;
  Term term = 0;  // Of the last entry. Of two copies, the one that ends later is the better.
  Index last = 0;
  std::string trouble;  // Why nothing below could be read.
  history::Checkpoint tables;
  std::vector<history::Snapshot> federates;
  std::vector<Unreadable> unreadable;
  std::vector<Sent> sent;
  std::vector<Channel> overtakable;  // In order; only if a link lacks anything.
  std::vector<std::vector<history::QueuedMessage>> unacknowledged;  // For each durable subscriber.
  std::vector<Owed> owed;
  std::vector<Facts> facts;   // For each type, by the code that ran last, as far as that is kept.
  std::uint32_t copy = none;  // Which of the shard's copies it is, if its `starts` were read.
  storage::Starts starts{};
  storage::Endings endings{};
  std::optional<storage::Position> own_end{};  // Only format 3 used this and the next two.
  storage::Position committed{};
  std::vector<storage::Position> outline{};
  storage::StartNumber wrote_as = 0;
  std::vector<replication::EntryStamp> stamps{};  // Of its last entries.
  Places places{};
  NodeId node = none;  // That it was read on.
  Time last_sealed{};  // By its leader's clock. Exports from before format 6 do not say.

  static constexpr std::size_t format_2_fields = 11;
  static constexpr std::size_t format_3_fields = 18;
  static constexpr std::size_t format_5_fields = 22;
};

/// Gives the code that ran, on the word of an operator, if there is one. It is asked only if a federate has
/// taken steps since its last snapshot.
using OldCode = std::function<abi::Catalog()>;

/// `code` is asked only for what the code that the node has `kept` cannot do.
SavedShard read_shard(const ShardSpec& spec, storage::LogReader log, const OldCode& code, Shelf& shelf,
                      CodeStore* kept = nullptr);
/// The same for a log that a backup has cut, as if it had stopped at `stop`. Its receivers had all that the
/// `receipts` count by their own cuts.
SavedShard read_cut(const ShardSpec& spec, storage::LogReader log, Tag stop,
                    const std::vector<history::Receipt>& receipts, const OldCode& code, Shelf& shelf,
                    CodeStore* kept);
/// For a dry run while the shard is at work: its last snapshots, and the messages that a stop would probably
/// leave. Its stop is `no_stop_yet`, made as its log ends.
SavedShard foresee_shard(const ShardSpec& spec, storage::LogReader log, Shelf& shelf);

/// The last in the log of the shard that decides settings. Throws Error.
history::Edition read_edition(storage::LogReader log);

/// Adds what shows whether the copy on `node` has the same history as the others.
void add_evidence(SavedShard& saved, NodeId node, std::uint32_t copy, storage::LogReader log);

}  // namespace tw::change

#pragma once

// All that a node itself is asked: the clients' frozen questions, and then those of operators and other
// nodes. A frame is one encoded Question or Answer, and each question gets one answer, in order.

#include <string>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/levels.hpp"
#include "history/excerpt.hpp"
#include "model/known_nodes.hpp"
#include "protocol/client_messages.hpp"
#include "protocol/counts.hpp"
#include "tagwarden/schema.hpp"
#include "tagwarden/time.hpp"

namespace tw::protocol {

/// The answer is Federates.
struct FindFederates {
  std::string pattern;
};

/// Asks the node to exit after a stop. It first sends Exiting on every directory connection, asked or not,
/// which is how a second coordinator of the same stop learns the outcome.
struct Exit {
  StopOutcome outcome;
  bool for_change = false;  // The node starts again, even if it is no longer prepared for that.
};

/// The answer is a NodeStatus.
struct GetNode {
  bool brief = false;   // As in GetStatus.
  Duration patience{};  // How long the node waits for its threads; 5 s at most.
};

/// The node leads no shard that another copy can, until this is undone. It is kept on its disk. The answer is
/// a NodeStatus without copies.
struct Drain {
  bool drained = true;
};

/// The node hands its shards over, and replaces its process with a fresh one. The answer is as for Drain.
struct Restart {
  std::uint64_t process = 0;  // From its NodeStatus. A later process ignores the request.
  bool installed = false;     // The fresh one runs the program that is installed now.
};

/// The answer is Installed.
struct GetInstalled {};

/// The node stores that it will never run below this level. The answer is as for Drain.
struct Promise {
  std::uint32_t level = 0;
};

/// A place in a copy's incident log. Page 0 stands for some way before its end.
struct PageCursor {
  ShardId shard = 0;
  Index page = 0;
};

/// For the node that serves the page. Unlike GetNode it troubles no worker, and its Reading may be a second
/// old.
struct GetReading {
  std::vector<PageCursor> incidents;
};

/// From one node to another, and the answer too.
struct NodeGossip {
  std::uint64_t plan = 0;           // As in the Welcome.
  std::uint64_t digest = 0;         // Of what the sender knows. Zero if that is only the plan.
  std::optional<KnownNodes> known;  // If the receiver may lack some of it.
  NodeId from = none;
  NodeAddress receiver{};           // In an answer: where its sender would call the asker,
  NodeAddress receiver_at_first{};  // and where its plan or the list has that.
};

/// The answer is a StoredPlan.
struct GetPlan {};

/// Adds to the file that this connection is sending, which its next TakeCode or PrepareChange uses up. The
/// answer is Taken.
struct Upload {
  Bytes bytes;
};

inline constexpr std::size_t most_upload_bytes = std::size_t{1} << 30U;
inline constexpr std::size_t file_piece_bytes = std::size_t{256} << 10U;

/// The node keeps and loads that code: a bundle that an operator has signed. The answer is Taken.
struct TakeCode {
  CodeId code = unknown_code;
  bool only_keeps = false;  // For its next start.
};

/// For a file that the node offers to others. The answer is a FilePiece.
struct Download {
  std::string name;
  std::uint64_t offset = 0;
};

/// The node offers what it has saved so far, for the dry run of a change. The answer is Taken.
struct ForeseeChange {};

/// For `change_lease` from now, an Exit has the node make that change and start again. The first comes with
/// the order that an operator has signed. The answer is Taken.
struct PrepareChange {
  std::uint64_t id = 0;
  bool withdraws = false;
};

/// The node sets that much of its disk aside for each stage of a change, for `change_lease` or as long as it
/// is prepared for that change. With no sizes it gives the room up. The answer is Taken.
struct HoldRoom {
  std::uint64_t id = 0;
  std::vector<std::uint64_t> bytes;
};

inline constexpr Duration change_lease = std::chrono::seconds{15};

/// The answer is Taken. The reply to the request is then this connection's Download with an empty name.
struct AskBlackBox {
  Bytes request;  // See black_box/requests.hpp.
};

/// From its next start on, the node opens its devices with these modules. The answer is Taken.
struct MoveDevices {
  std::vector<TypeCode> modules;  // Confirmed ones. A type that is left out keeps what it has.
};

/// An operator says that the disks of these copies are current. Only those that wait for that take it. The
/// answer is as for Drain.
struct Vouch {
  std::uint64_t process = 0;  // As in Restart.
  std::vector<ShardId> shards;
};

/// A kind is its position, so a new one goes at the end of each list.
using Question =
    boost::mp11::mp_push_back<ClientQuestion, FindFederates, Exit, GetNode, Drain, Restart, GetReading,
                              NodeGossip, GetPlan, Upload, TakeCode, Download, ForeseeChange, PrepareChange,
                              AskBlackBox, MoveDevices, Vouch, HoldRoom, GetInstalled, Promise>;

struct FederateEntry {
  std::string name;
  ShardId shard = 0;
  std::uint32_t federate = 0;
};

struct Federates {
  std::vector<FederateEntry> federates;
};

struct CopyStatus {
  ShardId shard = 0;
  std::optional<ShardStatus> status;  // None: its thread did not answer in time.
};

struct NodeStatus {
  std::uint64_t process = 0;  // Different at every start.
  Duration uptime{};
  bool drained = false;
  std::vector<CopyStatus> copies;  // Those whose logs are open.
  Build build{};                   // With the levels that its promise leaves.
};

/// The program that now has the name which the node's was started by.
struct Installed {
  Build build;
  bool is_running = false;  // It is the very file that the node runs.
};

struct IncidentNews {
  PageCursor next;
  std::vector<history::Excerpt> excerpts;
  bool skipped = false;  // The log has older pages that were passed over.
  bool more = false;
};

struct Reading {
  NodeStatus status;
  std::vector<ShardCounts> counts;  // Of the shards that it leads.
  std::uint64_t sent_bytes = 0;
  std::vector<IncidentNews> incidents;
};

/// The file `plan` of the node's folder.
struct StoredPlan {
  std::uint64_t fingerprint = 0;
  Bytes file;
  std::string ticket{};
  std::vector<TypeCode> first_modules{};  // For every type.
  std::vector<TypeFacts> names{};         // As in folder::ModuleList.
};

struct Taken {};

struct FilePiece {
  std::optional<std::uint64_t> file_size;  // None: there is no such file.
  Bytes bytes;
};

/// What a node stores, to tell clients a GenerationEnded.
struct GenerationEnd {
  struct Session {
    std::string name;
    ShardId shard = 0;
    std::uint64_t saved = 0;
    std::uint64_t holder = 0;  // The publisher that opened it last.

    static constexpr std::size_t format_4_fields = 3;
  };

  struct Log {
    Term term = 0;
    Index last = 0;
  };

  std::optional<Tag> stop;         // None unless `apply --stop` ended it.
  std::vector<Log> logs;           // By shard.
  std::vector<Index> next_starts;  // By shard of the next generation: its first entry with anything new.
  std::vector<Session> sessions;
};

using Answer = boost::mp11::mp_push_back<ClientAnswer, Federates, NodeStatus, Reading, StoredPlan, Taken,
                                         FilePiece, NodeGossip, Installed>;

}  // namespace tw::protocol

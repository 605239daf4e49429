#pragma once

// What a client asks any node, before it knows which shard to talk to. A frame is one encoded Question or
// Answer, and each question gets one answer, in order.

#include <string>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "history/excerpt.hpp"
#include "protocol/client_messages.hpp"
#include "protocol/counts.hpp"
#include "tagwarden/schema.hpp"
#include "tagwarden/time.hpp"

namespace tw::protocol {

/// The answer is an Overview.
struct Describe {};

/// Each pattern names federates, and all their outputs or one: "gate", "guard[0..9].brake",
/// "tally[2].charges[40]". The answer is Ports, in the order asked.
struct FindPorts {
  std::vector<std::string> patterns;
};

/// The answer is Ports, with the outputs that this durable subscriber reads.
struct FindSubscriber {
  std::string name;
};

/// The answer is Federates.
struct FindFederates {
  std::string pattern;
};

struct StopOutcome {
  Tag tag;
  Ending ending = Ending::suspended;

  [[nodiscard]] bool complete() const { return ending == Ending::complete; }
};

/// Asks the node to exit after a stop. It first sends Exiting on every directory connection, asked or not,
/// which is how a second coordinator of the same stop learns the outcome.
struct Exit {
  StopOutcome outcome;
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

/// The answer is Whereabouts. Unlike Describe, it does not make the node load the plan.
struct FindNodes {
  std::vector<NodeId> nodes;
};

/// A node with no shards has no links, so it tells the copies of the shard that decides stops where it is.
/// They pass that on in Whereabouts. The answer is one with no nodes.
struct StateAddress {
  std::uint64_t plan = 0;
  NodeId node = 0;
  std::string host;
  std::uint16_t port = 0;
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

inline constexpr Duration change_lease = std::chrono::seconds{15};

/// The answer is a LastChange.
struct GetLastChange {
  std::string session;
};

using Question = std::variant<Describe, FindPorts, FindSubscriber, FindFederates, Exit, GetNode, Drain,
                              Restart, GetReading, FindNodes, StateAddress, GetPlan, Upload, TakeCode,
                              Download, ForeseeChange, PrepareChange, GetLastChange>;

struct NodeEntry {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
};

struct ShardEntry {
  std::vector<NodeId> copies;  // The planned leader first.
  bool pinned = false;
  bool realtime = false;
  std::uint32_t federates = 0;
  bool has_ingress = false;
  std::vector<ShardId> senders;  // The other shards that it reads.
  bool makes_every_tick = false;
  std::vector<NodeId> spares{};  // The other nodes that its copies may have moved to.
  std::vector<std::string> pools{};
};

/// The federation's id and origin are in the handshake's Welcome.
struct Overview {
  std::string name;
  std::vector<NodeEntry> nodes;    // By NodeId.
  std::vector<ShardEntry> shards;  // By ShardId.
  std::vector<ShardId> session_homes;
};

/// Who may write an output from outside, and who then chooses the tags.
enum class Ingress : std::uint8_t { no, stamped, client_tags };

struct PortEntry {
  std::string name;  // "guard[7].brake"; an ingress port goes by its own name alone.
  ShardId shard = 0;
  std::uint32_t federate = 0;  // As the shard numbers them.
  std::uint32_t channel = 0;
  std::uint32_t schema = 0;  // In Ports::schemas.
  Ingress ingress = Ingress::no;
  std::string complete_reader;  // Of an ingress port: a `complete` federate that it feeds, if there is one.
  Duration stale_after = forever;
};

struct Ports {
  std::vector<Schema> schemas;
  std::vector<PortEntry> ports;
  std::vector<Facts> facts;        // For each schema. An ingress port may have those of several readers.
  bool has_all_names = false;      // The node leads the shard that keeps the table of names.
  bool is_claiming_names = false;  // Its own code has some that are not in there yet.
  std::uint32_t generation = 0;    // Of the plan whose numbers these are.
};

struct FederateEntry {
  std::string name;
  ShardId shard = 0;
  std::uint32_t federate = 0;
};

struct Federates {
  std::vector<FederateEntry> federates;
};

struct Exiting {
  StopOutcome outcome;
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

struct Whereabouts {
  NodeId told_by = 0;
  std::vector<NodeEntry> nodes;  // In the order asked.
};

/// The file `plan` of the node's folder.
struct StoredPlan {
  std::uint64_t fingerprint = 0;
  Bytes file;
};

/// The question was malformed or named something that does not exist.
struct Unknown {
  std::string reason;
};

struct Taken {};

struct FilePiece {
  std::optional<std::uint64_t> file_size;  // None: there is no such file.
  Bytes bytes;
};

/// Where a client was when `apply --stop` ended the generation before this one.
struct LastChange {
  struct Session {
    std::string name;
    ShardId shard = 0;
    std::uint64_t saved = 0;
  };

  std::uint32_t generation = 0;  // The one that it began. 0 if the node knows of none.
  Tag stop;
  std::vector<Session> sessions;
};

using Answer = std::variant<Overview, Ports, Federates, Exiting, Unknown, NodeStatus, Reading, Whereabouts,
                            StoredPlan, Taken, FilePiece, LastChange>;

}  // namespace tw::protocol

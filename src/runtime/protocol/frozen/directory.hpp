#pragma once

// What a client asks any node, before it knows which shard to talk to. Each question gets one answer, in
// order.

#include <optional>
#include <string>
#include <vector>

#include "base/cursor.hpp"
#include "tagwarden/schema.hpp"
#include "tagwarden/time.hpp"

namespace tw::protocol {

/// The answer is an Overview.
struct Describe {};

/// Each pattern names federates, and all their outputs or one: "gate", "guard[0..9].brake",
/// "tally[2].charges[40]". The answer is Ports, in the order asked.
struct FindPorts {
  std::vector<std::string> patterns;
  bool only_first = false;  // Of the federates that each pattern names.
};

/// The answer is Ports, with the outputs that this durable subscriber reads.
struct FindSubscriber {
  std::string name;
};

/// The answer is NodeChanges. Unlike Describe, it does not make the node load the plan.
struct GetNodeChanges {
  std::uint64_t digest = 0;  // From the last answer.
};

// These three are about a generation that a change has ended. Only a node that keeps it can answer.

/// The answer is a GenerationEnded.
struct GetGenerationEnd {
  std::uint32_t generation = 0;
  std::string session;
};

/// The answer is Ports.
struct FindEndedPorts {
  std::uint32_t generation = 0;
  FindPorts ports;
  std::string subscriber{};  // In place of `ports`. One that the generation lacked read none.
};

/// The answer is Messages, whose `at_stop` says that there are no more.
struct GetMissed {
  std::uint32_t generation = 0;
  ShardId shard = 0;
  std::vector<std::uint32_t> channels;
  Cursor cursor;
};

struct NodeEntry {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  bool retired = false;
};

struct ShardEntry {
  std::vector<NodeId> copies;  // Their homes, the leader's first.
  bool pinned = false;
  bool realtime = false;
  std::uint32_t federates = 0;
  bool has_ingress = false;
  std::vector<ShardId> senders;  // The other shards that it reads.
  bool makes_every_tick = false;
  std::vector<NodeId> spares{};  // The other nodes that its copies may have moved to.
  std::vector<std::string> pools{};
};

/// All that has changed since the plan was made. It has only the digest if the asker has the same.
struct NodeChanges {
  struct Node {
    NodeId id = 0;
    NodeEntry entry;
  };

  struct Shard {
    ShardId shard = 0;
    std::vector<NodeId> copies;  // These two are as in ShardEntry.
    std::vector<NodeId> spares;
  };

  std::uint64_t digest = 0;
  std::uint64_t version = 0;
  std::vector<Node> nodes{};  // By id.
  std::vector<Shard> shards{};
};

/// The federation's id and origin are in the handshake's Welcome.
struct Overview {
  std::string name;
  std::vector<NodeEntry> nodes;    // By NodeId.
  std::vector<ShardEntry> shards;  // By ShardId.
  std::vector<ShardId> session_homes;
  std::uint64_t nodes_version = 0;  // Of the NodeList.

  /// Ignores those of an earlier list. Throws DecodeError, and has then changed nothing.
  void take(const NodeChanges& changes);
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
  std::vector<Facts> facts;      // For each schema. An ingress port may have those of several readers.
  bool has_all_names = false;    // The node leads the shard that keeps the table of names.
  std::uint32_t generation = 0;  // Of the plan whose numbers these are.
};

/// How a stop ended, from the worst to the best. Nothing saved is lost in any.
enum class Ending : std::uint8_t {
  called_off,      // A shard that had to agree did not, so the federation goes on.
  outage,          // The nodes exited all the same, and timers catch up at the next start.
  suspended,       // It took place, with work left.
  awaits_clients,  // All work that is left waits for the progress of clients that tag.
  complete,
};

struct StopOutcome {
  Tag tag;
  Ending ending = Ending::suspended;

  [[nodiscard]] bool complete() const { return ending == Ending::complete; }
};

/// The node sends it unasked, before it exits after a stop.
struct Exiting {
  StopOutcome outcome;
};

/// The question was malformed or named something that does not exist.
struct Unknown {
  std::string reason;
};

/// What a client needs to carry on after a generation.
struct GenerationEnded {
  struct Session {
    ShardId shard = 0;
    std::uint64_t saved = 0;
    std::uint64_t holder = 0;  // The publisher that opened it last.
  };

  struct Log {
    Term term = 0;
    Index last = 0;
  };

  std::optional<Tag> stop;         // None unless `apply --stop` ended it.
  std::vector<Log> logs;           // By shard.
  std::vector<Index> next_starts;  // By shard of the next generation: its first entry with anything new.
  std::vector<Session> sessions;   // The one that was asked about, on each shard that has it.
};

}  // namespace tw::protocol

#pragma once

// A link carries one shard's messages and frontiers to another. Its sequence numbers are the sender's log
// indexes, and what it resends comes from that log. Only an earlier release's lease can have lost an entry
// that was sent: the sender then goes back to the last commit that the receiver knows of, and the receiver
// drops the repeats.
//
// The receiver drives it: it subscribes from its position, and subscribes again whenever anything is lost or
// either side has a new leader. So the network may lose, double and reorder frames.
//
// After an outage, fresh messages overtake those that the receiver has timed out long ago. The receiver then
// has the link up to its position, less a set of ranges, which the sender repays in its spare time.

#include <functional>
#include <variant>
#include <vector>

#include "history/batch.hpp"
#include "model/link_timing.hpp"
#include "order/loop.hpp"

namespace tw::link {

/// The log index at which a leader took over. Later leaders have higher ones.
using Epoch = Index;

struct SessionId {
  Epoch receiver = 0;
  std::uint64_t attempt = 0;
  friend auto operator<=>(SessionId, SessionId) = default;
};

/// A sender's leader with no subscriber calls to every copy of the receiver.
struct Hello {
  Epoch sender = 0;
};

/// What a receiver that is out of room tells a sender.
struct Full {
  Time oldest{};            // The link's readers have yet to run this tag.
  bool holds_link = false;  // They need nothing more from the sender for now, so it is to send nothing.
  bool out_of_disk = false;
  friend bool operator==(const Full&, const Full&) = default;
};

struct Subscribe {
  SessionId session;
  history::LinkPosition position;
  Index seen = 0;  // The furthest commit that it has heard of.
  history::Ranges overtaken;
  Bytes overtakable;                 // A bit for each channel. The others always keep their order.
  Time closed_before = Time::min();  // Messages before this on those channels may be overtaken.
  std::optional<Full> full{};        // Or each new session would bring it one more window of messages.
};

struct Ack {
  SessionId session;
  history::Receipt receipt;
  std::uint64_t bytes = 0;  // Of this session's messages, committed.
  Time closed_before = Time::min();
  Epoch sender = 0;  // Whose entries the receipt counts. A later leader may have answered the same Subscribe.
  std::optional<Full> full;
  std::optional<Duration> tick_lateness;  // How long its next tick has been due, if it is.
};

/// The sender knows that the receiver once had more than it now claims.
struct Ahead {
  history::Receipt receipt;
  Epoch receiver = 0;
  Term term = 0;  // The sender's.
};

using Control = std::variant<Hello, Subscribe, Ack, Ahead>;

/// One frontier for `count` neighbouring channels of the link.
struct FrontierRun {
  std::uint32_t first = 0;
  std::uint32_t count = 0;
  Tag frontier;
};

/// Its messages follow it in the frame, as arrival records with the link's own channel positions. In a
/// backlog, clock records say when they were ready to leave. An Anchor stands before a session's first
/// message, and wherever it changes.
struct Parcel {
  SessionId session;
  Epoch sender = 0;
  std::uint64_t serial = 0;  // From 1 in each session.
  Index through = 0;         // With this, the receiver has all of the link's messages up to that entry,
  std::optional<history::Ranges> overtaken;  // but for these. Unset if they are as before.
  bool repays = false;                       // Its messages are some that were overtaken.
  std::vector<FrontierRun> frontiers;
  std::vector<order::LoopReport> loop_reports;
  Term term = 0;             // The sender's.
  bool rewound = false;      // The sender has lost entries that the receiver got.
  std::uint64_t backup = 0;  // If any: the sender has been cut for it.
};

/// A message that is less than this behind what its readers have closed keeps its turn.
inline constexpr Duration long_outage = std::chrono::milliseconds{50};
inline constexpr std::size_t most_ranges = 32;

/// Throws DecodeError unless the ranges are few, ascend, and end by that entry.
void check_ranges(const history::Ranges& ranges, Index through);

/// Parcels are most of a quiet link's traffic, so they are packed more tightly than other messages.
void pack(Bytes& out, const Parcel& parcel);
/// Leaves `in` at the messages. Throws DecodeError.
Parcel unpack_parcel(ByteView& in);

/// How one end of a link reaches the other.
class Wire {
 public:
  virtual ~Wire() = default;
  virtual void send(WorkerAddress to, ShardId shard, const Control& control) = 0;
  virtual void send(WorkerAddress to, ShardId shard, const Parcel& parcel, ByteView messages) = 0;
  /// A peer has seen more of this shard than this leader has. Either it is deposed or its disk is old.
  virtual void found_behind(std::string evidence) = 0;
  /// Adds the anchor of that entry's messages, unless its number is the one last `told`.
  virtual void tell_anchor(Index /*entry*/, std::optional<std::uint64_t>& /*told*/,
                           history::Writer& /*messages*/) {}
  /// The next messages of that inbound link were made under it.
  virtual void hear_anchor(std::uint32_t /*link*/, const history::Anchor& /*anchor*/) {}
};

}  // namespace tw::link

#pragma once

// What the copies of a shard say to each other. Only an Append that has an entry is followed by a body.
// `start` is the sender's start number once it has joined, and zero while nothing that it says counts.

#include <optional>
#include <variant>

#include "base/takeover_cause.hpp"
#include "replication/disk_state.hpp"
#include "replication/witness.hpp"

namespace tw::replication {

using storage::Roster;
using storage::StartNumber;
using storage::Starts;
/// When the processes in a roster started, as far as that is known. It is not stored.
using StartTimes = std::array<std::optional<Time>, max_copies>;

/// Where each copy's log ends, or zeros.
using StampPlaces = std::array<Index, max_copies>;

/// A random number that ties an answer to its question. Never zero.
using Nonce = std::uint64_t;

/// Stands in for a Pull's nonce on what a leader sends unasked.
inline constexpr Nonce from_leader = 0;

struct EntryHead {
  Term term = 0;
  Index needed_from = 1;
  bool thin = false;
};

enum class Heir : std::uint8_t { nobody, receiver, other_follower };  // The other, only if it is warm.

/// In how many twentieths of a second a copy was late, or found its leader so.
struct Lapses {
  std::uint16_t recent = 0;  // Of the last half second.
  std::uint16_t all = 0;     // Of the last 20 s.
};

/// The entry after `previous`, or with no entry a heartbeat.
struct Append {
  Term term = 0;
  Nonce pull = from_leader;
  std::uint64_t pass = 0;  // Rises whenever the sender goes back, or voids what it was told.
  Position previous;
  Position end;  // Of the sender's log.
  Index committed = 0;
  bool skip = false;       // A receiver that lacks `previous` is to drop its log and go on from there.
  bool take_over = false;  // The leader asks the receiver to stand for election now.
  std::optional<EntryHead> entry;
  bool successor = false;  // The leader wants to hand over to the receiver, once that is no longer cold.
  Heir heir = Heir::nobody;
  Duration next_within{};  // Another Append will follow.
  Duration echo{};         // The stamp of the last Ack that was read.
  StartNumber start = 0;
};

/// The receiver's whole state, so that any Ack makes up for those lost before it.
struct Ack {
  Term term = 0;
  Nonce pull = from_leader;
  std::uint64_t pass = 0;  // The latest seen.
  Index received = 0;      // The logs are the same through here...
  Index synced = 0;        // ...and through here on disk.
  std::optional<Position> resend_after;
  bool counts = false;  // Toward a commit: the copy is not recovering.
  bool has_room = false;
  bool may_lead = false;  // At any time.
  bool can_lead = false;
  bool ready = false;
  bool cold = false;
  bool hurried = false;
  bool has_guest = false;
  std::uint64_t free_bytes = 0;  // On its disk.
  Duration stamp{};
  Lapses lapses{};
  std::optional<Places> places{};  // See `places_on`.
  StartNumber start = 0;
};

struct VoteRequest {
  Term term = 0;
  bool pre_vote = false;  // Then `term` is the one that the sender would stand in.
  Nonce nonce = 0;
  Position end;
  bool as_heir = false;  // It will fetch what it lacks, so a pre-vote asks only whether the leader is late.
  TakeoverCause cause{};
  StartNumber start = 0;
};

struct VoteReply {
  Term term = 0;
  Nonce nonce = 0;
  bool granted = false;
  Position end;
  bool offers_log = false;  // The sender has no leader and cannot stand, so its log is for others to fetch.
  std::optional<Places> places{};
  StartNumber start = 0;
};

/// From a recovering copy: forget what my earlier incarnations told you, and say where you are.
struct Hello {
  Nonce incarnation = 0;
  std::uint64_t round = 0;
  StartNumber claim = 0;  // Shut out every process of this copy with a lower number.
  Nonce token = 0;        // From the receiver's last Report, so that a dead process's claim is void.
  Time started{};
  std::uint64_t starts_held = 0;  // The digest of the starts that the receiver last reported.
  StampPlaces stamps_wanted{};
  storage::Ending found{};  // To be stored with the claim.
};

struct Report {
  Hello answers;
  Term term = 0;
  Position end;
  DiskState disk = DiskState::blank;
  Nonce token = 0;
  Roster roster{};  // As far as it is on the sender's disk.
  StartTimes started{};
  std::optional<Starts> starts;  // Those on the sender's disk, unless the asker holds them.
  StartNumber wrote_as = 0;
  StartNumber own_start = 0;  // The sender's claim or mark. It has none until its log is known to count.
  std::vector<EntryStamp> stamps{};
  Places places{};  // Those on the sender's disk.
  bool is_newcomer = false;
  storage::Endings endings{};
  bool is_original = false;
  bool is_torn = false;
  StartNumber start = 0;

  /// Whether the sender knows that its log counts.
  [[nodiscard]] bool is_accepted() const {
    return own_start != 0 || start != 0 || disk == DiskState::vouched;
  }
};

/// Asks a copy that does not lead to stream its log.
struct Pull {
  Nonce nonce = 0;
  Position end{};  // Of the sender's log.
};

/// Answers a message from a process that a later start of the same copy has shut out.
struct Superseded {
  StartNumber by = 0;
  std::optional<Time> started;  // When that process did.
  bool is_vacated = false;      // No process has the place, so the receiver may claim it again.
  bool has_no_log = false;  // Nor has the third copy. So a receiver that is vouched for may claim the place.
};

/// Between a leader and its follower, when all else waits behind a large entry or long work. It only puts off
/// timeouts, and says nothing of the log, so it may overtake any other message.
struct SignOfLife {
  Term term = 0;
  bool leads = false;
  StartNumber start = 0;
};

/// A process that is vouched for claims no start. It tells a random number instead, which ranks nothing, to
/// be kept among the starts.
struct Vouched {
  StartNumber mark = 0;
  bool is_answer = false;  // The receiver's mark has been stored.
  storage::Ending found{};
  StartNumber start = 0;
};

/// The places on the sender's disk. A leader sends them to a follower until that has them too. Among five, so
/// does a copy that has no leader, since that may be a holder which it has not heard of.
struct Census {
  Term term = 0;
  Places places{};
  bool is_answer = false;
  StartNumber start = 0;
};

using Message = std::variant<Append, Ack, VoteRequest, VoteReply, Hello, Report, Pull, Superseded, SignOfLife,
                             Vouched, Census>;

/// Whether any copy could have stored them.
bool are_possible(const Places& places);

/// Never zero.
std::uint64_t digest_of(const Starts& starts);

/// Of a message that `write_message` wrote.
bool is_sign_of_life(ByteView head);

/// Null if that kind of message has none.
StartNumber* start_of(Message& message);

/// Null if that kind of message has none. Among five copies, the receiver may be the one peer that missed a
/// claim. It would then count a promise that a lost disk has forgotten, unless each later promise told it.
std::optional<Places>* places_on(Message& message);

/// Takes a message from the front of `bytes`, leaving its body. Throws DecodeError.
Message take_message(ByteView& bytes);

/// Replaces the contents of `out`.
void write_message(Bytes& out, const Message& message);

}  // namespace tw::replication

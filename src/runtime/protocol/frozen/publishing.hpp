#pragma once

// What a publisher or a spool and one shard say to each other.

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "protocol/frozen/leadership.hpp"
#include "tagwarden/bytes.hpp"
#include "tagwarden/presence.hpp"

namespace tw::protocol {

/// What a client was built from.
struct ClientVersion {
  std::uint32_t protocol = 0;              // The newest that it speaks.
  std::array<std::uint16_t, 3> release{};  // Of Tagwarden.
  friend auto operator<=>(const ClientVersion&, const ClientVersion&) = default;
};

/// A port for which a publisher holds items that are not saved.
struct Unsaved {
  std::uint32_t federate = 0;
  std::uint64_t last = 0;  // The number of the last.
};

/// Starts or resumes publishing under a name. An older connection with that name is refused from then on.
struct OpenSession {
  std::string name;
  std::uint64_t holder = 0;  // Random for each publisher.
  bool resuming = false;     // It has held the session before. It is refused if another has held it since.
  // These two are zero for a session that has no home.
  std::uint64_t epoch = 0;       // A newer publisher has a greater one.
  std::uint64_t birth = 0;       // Zero at the home itself, which gives it.
  std::vector<Unsaved> unsaved;  // A full shard takes what comes before an item that it waits for.
  ClientVersion version{};
};

/// For a session's home, before a publisher first opens it. The answer is an Epoch. Asking changes nothing,
/// so a question that comes late evicts nobody.
struct GetEpoch {
  std::string name;
};

/// For a session's home, within the open session: its holder means to use those shards.
struct ListShards {
  std::vector<ShardId> shards;
};

/// Such a name is made up by a publisher, and nobody opens the session once that is gone.
inline bool is_nameless(std::string_view session) { return session.size() == 33 && session.front() == '~'; }

/// A spool makes up such names too. Their sessions have no home, and last until the spool closes them.
inline constexpr std::string_view spool_prefix = "spool~";
inline bool is_of_spool(std::string_view session) {
  return session.size() == spool_prefix.size() + 32 && session.starts_with(spool_prefix);
}

/// What an item adds to its port's digest, if a later publisher may send it again.
struct Mark {
  std::uint64_t hash = 0;
  std::uint64_t number = 0;  // The publisher's, which counts across shards.
};

/// Its device's number for a message.
struct Numbered {
  std::uint64_t topic = 0;  // A hash of it and of the bridge's session's name.
  std::uint64_t number = 0;
};

/// For another system's message to a stamped port. One that would get a later stamp, or whose id the port
/// knows, is left out, and keeps its place.
struct Relayed {
  std::optional<Time> last_stamp;
  std::optional<std::array<std::uint64_t, 2>> id;
  std::uint32_t pinned_ids = 0;  // So many of the sender's oldest ids may come again, and are kept.
  bool may_be_pinned = true;     // Otherwise only the port's latest ids can make it a repeat.
  std::uint64_t sender = 0;      // A hash of the bridge's session's name.
  std::optional<Numbered> numbered;
};

/// For a sign-on or sign-off, or any item to a seat. Other items are spared these bytes.
struct OfTenure {
  std::optional<Sign> sign;    // Such an item has no payload, tag or progress.
  std::optional<Time> tenure;  // For a seat's port: when its holder signed on.
  std::optional<Mark> mark;
};

struct Unmarked {};
using ItemMark = std::variant<Unmarked, Mark, Relayed, OfTenure>;

/// One with no payload, progress or sign keeps the place of a refused item, and has a tag if that was a
/// message.
struct PublishItem {
  std::uint32_t federate = 0;  // An ingress port.
  std::optional<Bytes> payload;
  std::optional<Tag> tag;       // The payload's, if the client tags.
  std::optional<Tag> progress;  // Nothing more comes before this tag. Tag::never() ends the stream.
  ItemMark mark;
};

/// Items are numbered from 1 within the session. One that is already saved is passed over.
struct Publish {
  std::uint64_t first_number = 0;
  std::uint32_t count = 0;
  Bytes items;  // That many encoded PublishItems, which client_frames.hpp reads in place.
  /// The federation's time, at the latest. A message that takes longer than its port's `stale_after` from
  /// then to its stamp is refused for the time being, so that its publisher can drop it.
  Time sent_at = forever;
};

/// Follows the OpenSession of a nameless session without waiting for the answer, so that a takeover costs its
/// messages one round trip less. The publisher still sends them again after the answer.
///
/// It is ignored unless that was the session's first opening under the leader of that term. A connection that
/// was given up may deliver late, when the publisher has put other items in those places.
struct Resend {
  Term term = 0;
  Publish unsaved;
};

/// Forgets the session, so its name starts again from 1.
struct CloseSession {};

/// A session in which a broker keeps messages for the MQTT bridge.
struct QueueAtBroker {
  std::string name;
  std::vector<std::string> filters;
  bool exists = false;
  bool is_marked = false;
};

/// Asks how far some ingress ports have got, within an open session. The answer waits for a commit.
struct GetProgress {
  std::vector<std::uint32_t> federates;
  std::vector<QueueAtBroker> queues;  // If there are any, that commit saves them with the session.
};

/// How far the client's host is ahead of the federation's time. There is no answer.
struct TellClock {
  Duration ahead{};
};

/// A client has found that its type does not fit a port of that federate. The answer is Refused.
struct TellMisfit {
  std::uint32_t federate = 0;
  std::string holder;  // If it has yet to take a seat of that pool.
  std::string reason;
};

/// A replay is compared against this. `digest_of` says how it is made.
struct SavedDigest {
  std::uint64_t first = 0;
  std::uint64_t sum = 0;
  std::uint64_t first_number = 0;
  std::uint64_t numbers = 0;
};

/// What a session has saved on one port. An item is a message, or a declaration of progress alone.
struct SavedItems {
  std::uint32_t federate = 0;
  std::uint64_t items = 0;
  std::optional<SavedDigest> digest;  // None if any of them had no Mark.
  std::uint64_t messages = 0;
  std::uint64_t declarations = 0;
  std::optional<std::array<std::uint64_t, 3>> bookmark;  // Only early MQTT bridges left one.
};

struct SessionOpened {
  std::uint64_t saved = 0;
  std::vector<SavedItems> ports;  // How those are divided. Empty for a nameless session.
  std::uint64_t birth = 0;
  std::vector<ShardId> shards;  // From its home.
  bool all_listed = true;       // Otherwise an earlier format may have saved it on other shards too.
  std::vector<QueueAtBroker> queues;
};

struct Epoch {
  std::uint64_t holders = 0;  // Zero if the session has none.
  Time now{};
};

struct ShardsListed {
  std::vector<ShardId> shards;
};

struct Saved {
  std::uint64_t through = 0;
  Tag last_tag;  // Of the last message that this Publish added, if it added one.
  // The relayed ones that it left out.
  std::uint32_t expired = 0;
  std::uint32_t repeated = 0;
};

struct SessionClosed {};

/// Comes before the Refused of a Publish that has further faulty items, and lists them from that one on. So a
/// publisher that skips such items need not open its session again for each.
struct Refusals {
  std::vector<Refused> items;
};

/// How often a device's numbers on one topic have not been one more than that before.
struct TopicJumps {
  std::uint64_t topic = 0;
  std::uint64_t last = 0;  // The last number that was saved.
  std::uint64_t count = 0;
  std::uint64_t from = 0;  // These two are of the latest jump.
  std::uint64_t to = 0;
};

struct PortProgress {
  std::vector<Tag> tags;     // For each port that was asked about, the first that it can still take.
  std::vector<Time> latest;  // And the latest time that it takes just now.
  std::vector<std::vector<std::uint32_t>> dicts;  // And the nodes of its schema that may not repeat a key.
  std::vector<std::uint32_t> known_ids;           // And how many of this session's ids it keeps.
  std::vector<std::vector<TopicJumps>> jumped;    // And its sequences that have had a jump.
};

}  // namespace tw::protocol

#pragma once

// What a client and one shard say to each other. A frame is one encoded Request or Reply.
// Federates and channels are numbered as in the shard's ShardSpec.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "history/notes.hpp"
#include "protocol/backup.hpp"
#include "protocol/explanation.hpp"
#include "protocol/fleet.hpp"
#include "protocol/mend.hpp"
#include "protocol/settings.hpp"
#include "protocol/standing.hpp"
#include "skew/clock_watch.hpp"
#include "tagwarden/client_seat.hpp"

namespace tw::protocol {

using history::Cursor;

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
  // These two are zero for a session that has no home. See history::Session.
  std::uint64_t epoch = 0;
  std::uint64_t birth = 0;       // Zero at the home itself, which gives it.
  std::vector<Unsaved> unsaved;  // A full shard takes what comes before an item that it waits for.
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
  std::uint64_t topic = 0;  // As in history::Sequence.
  std::uint64_t number = 0;
};

/// For another system's message to a stamped port. One that would get a later stamp, or whose id the port
/// knows, is left out, and keeps its place.
struct Relayed {
  std::optional<Time> last_stamp;
  std::optional<history::MessageId> id;
  std::uint32_t pinned_ids = 0;  // As in history::SavedId.
  bool may_be_pinned = true;     // Otherwise only the port's latest ids can make it a repeat.
  std::uint64_t sender = 0;      // As in history::SavedId.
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

enum class Start : std::uint8_t { now, earliest };

/// Stands for the oldest message that is kept, while a leader is still asking the other copies for it.
inline constexpr Cursor earliest_cursor{.index = 0};

/// Names a tenure of a seat.
struct Ticket {
  std::string pool;
  std::string holder;
  Tag since;
};

/// One for each connection. A durable subscriber gives its name and no channels.
struct Subscribe {
  std::vector<std::uint32_t> channels;
  std::string durable;
  std::optional<Cursor> cursor;  // From an earlier subscription to the same channels.
  Start start = Start::now;      // Used with neither a cursor nor a durable name.
  std::optional<Ticket> ticket;  // The channels are that seat's, and only that tenure's messages are wanted.
  bool packed = false;           // They come in the Commands frames of seat_frames.hpp.
};

/// A durable subscriber needs nothing before the cursor any more.
struct Acknowledge {
  Cursor cursor;
};

/// Any copy answers with a ShardStatus.
struct GetStatus {
  bool brief = false;  // Leaves out what costs a pass over the federates.
  /// The asker is seeing a stop through. A decider that does not hear so for a few seconds calls it off.
  bool stopping = false;
  /// It waits for clients no longer. Until that stop is over, the leader turns away tags from before it.
  bool gives_up_on_clients = false;
};

/// Asks the shard to run no further than `tag`. The answer is a ShardStatus, once that is committed; its
/// `stop` is another tag, or none, if the shard has already passed this one. Asking again is harmless, and a
/// stop only ever moves to a later tag. Ask the decider first, and others only for what it has committed.
struct StopAt {
  Tag tag;
  bool or_later = false;     // If the shard has passed it, it stops where it is.
  std::uint64_t number = 1;  // As in history::Stops. A shard that is at another ignores the request.
};

/// How a stop ended, from the worst to the best. Nothing saved is lost in any.
enum class Ending : std::uint8_t {
  called_off,      // A shard that had to agree did not, so the federation goes on.
  outage,          // The nodes exited all the same, and timers catch up at the next start.
  suspended,       // It took place, with work left.
  awaits_clients,  // All work that is left waits for the progress of clients that tag.
  complete,
};

/// Has the decider log that the stop took place, before any node is told to exit. Send it only once each
/// shard that makes every tick has shown `stop_agreed` for this tag. The answer is as for StopAt. While it is
/// being repeated, a node that starts does not end the stop.
struct ConcludeStop {
  Tag tag;
  Ending ending = Ending::suspended;
  std::uint64_t number = 1;
};

/// The answer is a ShardStatus, after a commit that began later than this request. So unlike that of
/// GetStatus, it cannot come from a leader that has been deposed and does not know it yet.
struct ConfirmStatus {};

/// Lets a quarantined federate try again, with the same code. The answer is a ShardStatus.
struct Release {
  std::uint32_t federate = 0;
};

/// Asks how far some ingress ports have got, within an open session. The answer waits for a commit.
struct GetProgress {
  std::vector<std::uint32_t> federates;
  std::vector<history::BrokerQueue> queues;  // If there are any, that commit saves them with the session.
};

/// Signs ingress ports off in their clients' stead. The answer is Tenures, for each that has not ended.
struct ForceOff {
  std::vector<std::uint32_t> federates;
  std::string holder;  // And every seat that this one holds.
  bool bars = false;   // Those whom it signs off may not sign on again until a Readmit.
  std::vector<std::string> forced_elsewhere;  // Nor may these holders.
};

/// Within an open session, which alone may then publish to the seat. The answer is SeatTaken.
struct TakeSeat {
  std::string pool;
  std::string holder;
  /// From a publisher that replays: when the holder's last tenure there that it has signed off began. If its
  /// session has signed off a later one, it is told of that one, and none begins.
  std::optional<Time> replayed_through;
  /// And when the last that it has been given began. Its session may have used a later one, and lost it.
  Time given_through = Time::min();
};

/// The answer is a brief ShardStatus, as soon as this copy serves or is about to.
struct AwaitTakeover {};

/// The answer is a brief ShardStatus. A copy that is about to serve holds that back until it does, and the
/// later requests too. If it gives up, it drops them and says NotLeader.
struct AwaitServing {};

/// Asks a follower to pass all later frames to the leader and back. It says NotLeader once it no longer can.
struct PassOn {};

/// For the shard that decides stops. It logs the `wanted` list if that is the next version. The answer is the
/// NodeList that is then committed.
struct EditNodes {
  std::optional<NodeList> wanted;
};

using Request =
    std::variant<OpenSession, Publish, CloseSession, Subscribe, Acknowledge, GetStatus, StopAt, Release,
                 GetProgress, Explain, ConfirmStatus, ConcludeStop, GetEpoch, ListShards, ForceOff,
                 GetSettings, ProposeSettings, HoldForSettings, DecideSettings, TakeSeat, AwaitServing,
                 GetFleet, TellClock, Readmit, EditNodes, PassOn, CutShard, KeepLog, ReadLog, Resend,
                 AwaitTakeover, FindSeats, Mend, TellCommands, TellMisfit, RaiseLevel>;

/// This copy does not lead, or no longer does. Connect again, to `leader` if it is known.
struct NotLeader {
  NodeId leader = none;
};

struct SessionOpened {
  std::uint64_t saved = 0;
  std::vector<history::PortCount> ports;  // How those are divided. Empty for a nameless session.
  std::uint64_t birth = 0;
  std::vector<ShardId> shards;  // From its home.
  bool all_listed = true;       // Otherwise an earlier format may have saved it on other shards too.
  std::vector<history::BrokerQueue> queues;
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

/// The request was not carried out. For a Publish, item `number` and all after it are not saved, and the
/// connection takes no more until the session is opened again.
struct Refused {
  std::uint64_t number = 0;
  bool temporary = false;  // Such as a full quota or a stop: the same item may be sent again later.
  std::string reason;
};

/// Comes before the Refused of a Publish that has further faulty items, and lists them from that one on. So a
/// publisher that skips such items need not open its session again for each.
struct Refusals {
  std::vector<Refused> items;
};

struct Subscribed {
  Cursor cursor;
};

struct Message {
  std::uint32_t channel = 0;
  Tag tag;
  Bytes payload;
  Cursor after;  // Resume here to get what follows this message.
};

/// Also sent empty a few times a second, so that silence means a lost leader.
struct Messages {
  std::vector<Message> messages;
  Cursor after;
  std::optional<Tag>
      at_stop;  // The shard has reached this stop, and has nothing more to send as things stand.
};

/// A durable subscriber's messages from `from` up to `after` were dropped. A later one with the same `from`
/// includes this one.
struct Skipped {
  Cursor from;
  Cursor after;
  MessageGap lost;
};

struct Acknowledged {
  Cursor cursor;
};

/// A federate that holds an event, and one input that it waits for.
struct Wait {
  std::string federate;
  Tag tag;
  std::string source;
  bool ever_heard = false;
};

struct NamedTenure {
  std::string name;  // The federate's.
  history::Tenure tenure;
};

struct Tenures {
  std::vector<NamedTenure> tenures;
  std::vector<std::string> barred_holders;
};

struct SeatTaken {
  std::optional<Seat> seat;
  std::string refusal;  // If there is none.
  bool is_full = false;
  std::vector<std::uint32_t> tagged_ports;  // Those of its ports that the client tags.
};

struct PoolStanding {
  struct Held {
    std::string seat;
    std::string holder;
    Tag since;
  };

  std::string name;
  std::uint32_t seats = 0;
  std::uint32_t free = 0;
  std::vector<Held> held;
};

/// The clock of a copy's host.
struct ClockStatus {
  history::Bearing bearing;
  std::vector<skew::PeerOffset> alarms;  // Peers that are further from it than the declared skew.
  bool far_off = false;                  // The copy does no work until it is set.
  Duration correction{};                 // The node's time is the host's clock plus this.

  /// How far the host's clock is ahead of the cluster time. The bearing is that of the node's time.
  [[nodiscard]] Duration host_ahead() const { return -bearing.offset.value - correction; }

  /// Takes in what another copy on the same host says.
  void include(const ClockStatus& told) {
    if (std::tie(told.bearing.reference, told.bearing.offset.bound) <
        std::tie(bearing.reference, bearing.offset.bound)) {
      bearing = told.bearing;
      correction = told.correction;
    }
    far_off = far_off || told.far_off;
    for (const skew::PeerOffset& peer : told.alarms) {
      if (std::ranges::count(alarms, peer.node, &skew::PeerOffset::node) == 0) alarms.push_back(peer);
    }
  }
};

/// Why a leader runs nothing new, or runs late.
enum class Hold : std::uint8_t { free, quota, uncommitted, handover, catching_up };

inline constexpr std::size_t most_backlogs = 8;  // In one status.

/// Committed entries that a reader has yet to take.
struct Backlog {
  std::string subscriber;  // A durable subscriber's name, or empty for a sink or the shard `receiver`.
  std::string sink;
  ShardId receiver = none;
  Index entries = 0;
  bool absent = false;  // A receiver that does not answer.
  Allowance allowance{};
  std::uint64_t bytes = 0;    // Counted only if it has an allowance, or the shard is full.
  std::uint64_t dropped = 0;  // Messages whose gap it has yet to get past.

  [[nodiscard]] std::string kind() const {
    return !subscriber.empty() ? "subscriber" : !sink.empty() ? "sink" : "shard";
  }
};

struct CodeStatus {
  struct InForce {
    CodeId module = unknown_code;
    std::uint32_t federates = 0;
  };
  struct Waiting {
    std::uint32_t federate = 0;
    CodeId module = unknown_code;
  };

  std::optional<CodeId> lacking;  // The shard needs it, so this copy leaves the lead to one that has it.
  // These are from a leader, unless the status is brief.
  std::vector<InForce> in_force;  // What federates have now, and sinks would be given a new message in.
  std::vector<CodeId> scheduled;  // All that any schedule names. Sorted.
  std::vector<Waiting> waiting;   // Their next step or message belongs to a module that is missing.
  std::vector<std::uint32_t> mended;
  std::vector<history::TypeCode> confirmed;  // As in SharedSettings.
  std::vector<history::TypeCode> devices;    // From any copy: what its node has opened the shard's with.
};

/// What the shard that decides stops has committed.
struct DecidedStop {
  std::uint64_t number = 0;  // 0 from any other shard.
  std::optional<Tag> tag;
  bool has_taken_place = false;
  Ending ending = Ending::suspended;  // If it has.
  friend bool operator==(const DecidedStop&, const DecidedStop&) = default;
};

/// The shard's tags between these times were made in a time that was ahead of its leader's present one.
struct EarlierLead {
  Time after{};
  Time through{};
  Duration by{};  // `forever` if it is not known.
};

struct ShardStatus {
  std::string role;  // recovering, follower, candidate, leader or halted
  std::string detail;
  NodeId leader = none;
  Term term = 0;
  Index committed = 0;
  std::uint32_t current_copies = 0;
  std::uint64_t stored_bytes = 0;
  ClockStatus clock;
  std::uint64_t quota_bytes = 0;
  bool disk_full = false;
  std::vector<NodeId> behind;       // As a leader sees it: the copies that are not current.
  std::vector<NodeId> holders;      // Of its copies, in order.
  std::uint64_t nodes_version = 0;  // Of the list of nodes that it goes by.
  NodeId vacant = none;             // As a leader sees it: the node whose copy has lost its place.
  NodeId filling = none;           // As a leader sees it: the node that is being filled, to take a copy over.
  NodeId heir = none;              // As a leader sees it, if that copy is warm.
  bool lacks_spare = false;        // That copy is due to move, and no node has offered to take it.
  bool needs_all_copies = false;   // It is recovering, and a vouch would not spare it any.
  std::string damage;              // What is wrong with its log, until that is repaired.
  Index doubted_from = 0;          // As in its ballot.
  bool borrows_incidents = false;  // It lacks timeout or tardy records that other copies may have.
  std::string incident_failure;    // Why it keeps no more of those, until a restart.
  std::string black_box_failure;   // What keeps its node from recording.
  Standing standing;
  CodeStatus code;
  // The rest is filled in by a leader that has finished recovering.
  bool serving = false;
  Time now{};
  Time leads_since{};
  TakeoverCause cause{};
  Tag furthest;  // The last tag that any federate has started.
  std::optional<Tag> stop;
  std::uint64_t stop_number = 1;
  /// It has committed a StopAt request for `stop`, and only the decider's word can end that.
  bool stop_agreed = false;
  DecidedStop decided_stop;
  SettingsStatus settings;
  std::optional<ShardId> awaited_decider;  // It stands at its stop until that shard answers.
  /// Its clock is past the stop tag, it has no event up to it, and all that it sent is committed,
  /// acknowledged and given to its sinks. A stop is complete when every shard says so twice with the same
  /// `activity`.
  bool drained = false;
  bool at_rest = false;        // The same, but it may have events that wait without limit for an input.
  bool awaits_client = false;  // The progress of a port that a client tags is short of the stop.
  std::vector<FederateId> late_ports;  // Each such port.
  std::uint64_t activity = 0;          // During a stop it changes with every step, but not with the leader.
  std::vector<Wait> waits;             // The oldest few.
  std::vector<history::Quarantine> quarantined;
  std::vector<std::uint32_t> failing_sinks;  // Those whose last delivery threw, in order.
  Duration lag{};                            // How long its oldest event has been due.
  std::uint32_t waiting = 0;                 // Federates that hold a due event for an input.
  std::uint64_t queued_bytes = 0;            // At the federates that have a due event.
  std::uint64_t uncommitted_bytes = 0;
  Hold hold = Hold::free;
  Time bound = Time::min();       // After a power cut, no earlier tag is timed out.
  std::vector<Backlog> backlogs;  // The longest few.
  std::vector<ShardId> unheard;   // Senders' shards that are out of touch.
  Duration log_ahead{};           // How far past the clock it has already run.
  std::optional<WindowCut> window_cut;
  std::optional<PortAhead> port_ahead;
  Duration unreleased_for{};  // How long its oldest work has waited for a commit.
  // Since this leader took over.
  std::uint64_t timeouts = 0;
  std::uint64_t tardy = 0;
  std::uint64_t overruns = 0;
  std::vector<EarlierLead> earlier_leads;  // Of the messages that its log still has.
  Duration commit_p99{};                   // Of its last 500 batches. Zero until it has had a hundred.
  Duration hop{};                          // What the plan allows for a commit and a crossing.
  std::uint32_t ports_signed_off = 0;
  std::vector<NamedTenure> signed_off;  // Some of those: the forced ones first, and then the latest.
  std::vector<PoolStanding> pools;
  FleetStanding fleet;
};

struct Explanation {
  ShardStatus shard;
  FederateStatus federate;
};

struct PortProgress {
  std::vector<Tag> tags;     // For each port that was asked about, the first that it can still take.
  std::vector<Time> latest;  // And the latest time that it takes just now.
  std::vector<std::vector<std::uint32_t>> dicts;  // And the nodes of its schema that may not repeat a key.
  std::vector<std::uint32_t> known_ids;           // And how many of this session's ids it keeps.
  std::vector<std::vector<history::Sequence>> jumped;  // And its sequences that have had a jump.
};

using Reply = std::variant<NotLeader, SessionOpened, Saved, SessionClosed, Refused, Subscribed, Messages,
                           Acknowledged, ShardStatus, PortProgress, Explanation, Epoch, ShardsListed, Tenures,
                           SettingsInForce, Proposed, Decided, SeatTaken, Fleet, Readmitted, NodeList,
                           ShardCut, LogPiece, SeatsFound, Refusals, Mended, Skipped>;

}  // namespace tw::protocol

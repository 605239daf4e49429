#pragma once

// The rarer records of a shard's history. `federate` is a position in ShardSpec::federates, and `input` a
// position in that federate's inputs. The order of Note's alternatives is part of the stored format.

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/code_id.hpp"
#include "base/facts.hpp"
#include "base/ids.hpp"
#include "base/levels.hpp"
#include "base/takeover_cause.hpp"
#include "history/absences.hpp"
#include "history/beat.hpp"
#include "history/clocks.hpp"
#include "history/old_code.hpp"
#include "history/readers.hpp"
#include "history/relayed.hpp"
#include "history/settings.hpp"
#include "history/tenure.hpp"
#include "history/timeouts.hpp"
#include "model/node_list.hpp"
#include "tagwarden/bytes.hpp"
#include "tagwarden/time.hpp"

namespace tw::history {

/// How long past t+W a tag may be held before that is an overrun.
inline constexpr Duration hold_tolerance = std::chrono::milliseconds{5};

/// A leader looks this often for tags that are being held, and records those that are this far past t+W.
inline constexpr Duration lasting_hold = std::chrono::milliseconds{100};

/// A leader took over. Its first batch starts with this.
struct Resume {
  static constexpr std::size_t format_2_fields = 3;
  static constexpr std::size_t format_3_fields = 4;
  static constexpr std::size_t format_5_fields = 5;  // So its id shows where a log's schedules begin.

  NodeId node = 0;
  Term term = 0;
  Time started{};               // When its process did.
  bool lists_sessions = false;  // At their homes, as every leader does from format 3 on.
  TakeoverCause cause{};
};

/// A message came too late for this input, and went to the tardy handler instead. This follows the message at
/// once, unless that had to wait for its turn or for the end of a quarantine. If it was for a seat's past
/// holder, no handler runs.
struct Tardy {
  std::uint32_t federate = 0;
  std::uint32_t input = 0;
  Tag intended;  // With the connection's delay.
  Tag delivered;
  Verdict verdict = Verdict::too_close_to_tell;
};

/// An action that a tardy handler scheduled.
struct Stamp {
  std::uint32_t federate = 0;
  std::uint16_t action = 0;
  Tag tag;
  Bytes payload;
};

enum class OverrunCause : std::uint8_t { recovering, frozen, capped, busy };

/// The step that follows was held for more than the tolerance past t+W, or past its arrival or the
/// lowering of W if that was later.
struct Overrun {
  std::uint32_t federate = 0;
  Tag tag;
  Duration held{};  // Past that moment.
  OverrunCause cause = OverrunCause::busy;
};

/// An overrun whose step has not run yet.
struct Hold {
  Overrun overrun;             // So far.
  std::uint32_t input = none;  // Of those that it waits for, the furthest behind.
};

/// All the overruns that have lasted and are still going on, by federate. It replaces the last such record.
struct Holding {
  std::vector<Hold> holds;
};

/// The step before this changed the federate's maxwait.
struct MaxwaitChange {
  std::uint32_t federate = 0;
  Duration maxwait{};
};

/// The federate's outputs are silent for good.
struct EndOfStream {
  std::uint32_t federate = 0;
};

/// A channel from another shard has nothing more before `tag`. Its sender may never be there to say so again.
struct FarFrontier {
  static constexpr std::size_t format_3_fields = 1;

  std::uint32_t channel = 0;
  Tag tag = Tag::never();
};

/// A client promised that its ingress port has nothing more before `tag`.
struct Progress {
  std::uint32_t federate = 0;
  Tag tag;
};

/// No silence past this time has been promised on the strength of the clock. A later leader stamps above it.
struct Ceiling {
  Time time{};
};

/// It replaces the lease before it. Only formats 1 and 2 put one in force.
struct Lease {
  /// Steps before this time may be let out before they are on disk, unless they follow a decision that is
  /// not.
  Time until = Time::min();
  /// Steps before this time may have been let out and lost, so no input is timed out for them.
  Time bound = Time::min();
  /// The same for federates at the edge, if it is earlier. Only leases of format 1 covered their steps.
  Time edge_bound = forever;

  static constexpr std::size_t format_1_fields = 2;

  [[nodiscard]] bool in_force() const { return until != Time::min(); }
};

/// A timer left out its ticks before `until` after an outage.
struct Skip {
  std::uint32_t federate = 0;
  std::uint16_t timer = 0;
  Time until{};
};

/// No federate runs past `tag`, until a Gap.
struct StopAt {
  static constexpr std::size_t format_1_fields = 1;

  Tag tag;
  Time made = forever;     // When this was logged.
  bool requested = false;  // By a federate of this shard.
};

/// A timer that had ticked in a gap before its shard learnt of that.
struct StrayTimer {
  std::uint32_t timer = 0;  // Among all the shard's.
  Time next{};              // The gap takes none of its earlier ticks.
};

/// The shard went on after a stop. Timers have no ticks after `stopped` and before `resumed`, which are equal
/// if the stop was called off.
struct Gap {
  static constexpr std::size_t format_2_fields = 2;
  static constexpr std::size_t format_4_fields = 3;

  Time stopped{};
  Time resumed{};
  std::vector<StrayTimer> strays;
  bool defers_single_ticks = false;

  /// A single tick at this time is put off in any format. A change gives it to a new federate's timer.
  [[nodiscard]] Time deferred() const { return stopped + Duration{1}; }
  /// Whether a single tick at that time is put off until `resumed`.
  [[nodiscard]] bool defers(Time tick) const {
    return tick == deferred() || (defers_single_ticks && stopped < tick && tick < resumed);
  }
};

/// How far the federation's stops have got, as this shard knows. It replaces the record before it.
struct Stops {
  static constexpr std::size_t format_3_fields = 6;

  /// Of the stop that stands, or comes next. 0 in a change's seed, and before format 3.
  std::uint64_t number = 0;
  bool in_doubt = false;  // Only format 3 sets it.
  // These five only in the shard that decides stops:
  std::uint32_t old_gaps = 0;   // So many are from before number 1.
  std::uint64_t last_made = 0;  // The last stop that took place, and was not just proposed.
  Tag last_tag;
  bool complete = false;
  bool awaits_clients = false;  // If neither, that one was suspended.
  /// Before format 4 a stop could pass a shard by. This log is younger, or has had the decider's word since.
  bool missed_none = false;

  /// The stop that stands.
  [[nodiscard]] bool has_taken_place() const { return number > 0 && last_made == number; }
};

struct StopRequest {
  std::uint32_t federate = 0;
};

/// What a federate's code was doing when it failed.
enum class Occasion : std::uint8_t { other, start, load, save };

/// The federate runs no more until it is released. Its inputs are kept.
struct Quarantine {
  static constexpr std::size_t format_3_fields = 3;

  std::uint32_t federate = 0;
  Tag tag;
  std::string reason;
  std::optional<Occasion> occasion;  // Formats 1 to 3 have it only in the words of the reason.
};

struct Release {
  static constexpr std::size_t format_5_fields = 1;  // Until then it also chose code, so its id must tell.

  std::uint32_t federate = 0;
};

/// The arrivals before this complete what the link's sender had logged through `index`.
struct LinkPosition {
  std::uint32_t link = 0;  // In ShardSpec::inbound.
  Index index = 0;
  Index uncommitted = 0;   // How many of those entries, the last ones, may yet be lost.
  Term term = 0;           // Of the sender's leader.
  bool repeating = false;  // Some were lost, and not all their messages have been made again.

  [[nodiscard]] Index committed() const { return index - uncommitted; }
};

/// Some of a log's entries.
struct Range {
  Index after = 0;
  Index through = 0;
};
using Ranges = std::vector<Range>;

/// From the next LinkPosition on, the link lacks the sender's messages in these ranges, on the channels that
/// may be overtaken. Each of them will be tardy.
struct Overtaken {
  std::uint32_t link = 0;
  Ranges ranges;
  bool arriving = false;  // The arrivals up to that LinkPosition are some that it lacked.
};

/// What a replay of some items is compared against. protocol::digest_of says how it is made.
struct ItemsDigest {
  static constexpr std::size_t format_1_fields = 2;

  std::uint64_t first = 0;  // The hash of the first.
  std::uint64_t sum = 0;    // Of all their hashes.
  // Where they stand among the session's items on other ports.
  std::uint64_t first_number = 0;
  std::uint64_t numbers = 0;
};

/// Only format 3's MQTT bridge wrote these.
using Bookmark = std::array<std::uint64_t, 3>;

/// A tenure that a replaying session has signed off. Its replay passes over that sign-off, so it must not
/// begin the tenure again.
struct GivenUp {
  std::uint64_t holder = 0;  // A hash of its name.
  Time since{};
  friend bool operator==(GivenUp, GivenUp) = default;
};

/// An item is a message, or a declaration of progress alone.
struct PortCount {
  static constexpr std::size_t format_1_fields = 3;
  static constexpr std::size_t format_2_fields = 5;
  static constexpr std::size_t format_4_fields = 6;
  static constexpr std::size_t format_5_fields = 7;
  static constexpr std::size_t most_given_up = 256;

  std::uint32_t federate = 0;
  std::uint64_t items = 0;
  std::optional<ItemsDigest> digest;  // None if any of them went unhashed.
  std::uint64_t messages = 0;
  std::uint64_t declarations = 0;
  std::optional<Bookmark> bookmark;
  std::vector<GivenUp> given_up;  // The latest, in order.
  std::vector<GivenUp> held;      // Likewise, the tenures that it has used here and not signed off.

  /// The first items, if format 1 counted them: it kept neither their kinds nor their order.
  [[nodiscard]] std::uint64_t unsorted() const { return items - messages - declarations; }

  void add(const PortCount& more) {
    if (items == 0 || !more.digest) {
      digest = more.digest;
    } else if (digest) {
      digest->sum += more.digest->sum;
      digest->numbers += more.digest->numbers;
    }
    items += more.items;
    messages += more.messages;
    declarations += more.declarations;
    if (more.bookmark) bookmark = more.bookmark;
    const auto append = [](std::vector<GivenUp>& list, GivenUp tenure) {
      if (list.empty() || list.back() != tenure) list.push_back(tenure);
      if (list.size() > most_given_up) list.erase(list.begin());
    };
    for (const GivenUp& tenure : more.held) append(held, tenure);
    for (const GivenUp& tenure : more.given_up) {
      append(given_up, tenure);
      std::erase(held, tenure);
    }
  }
};

/// A client's messages are saved through this number.
struct Session {
  static constexpr std::size_t format_2_fields = 5;
  static constexpr std::size_t format_3_fields = 9;
  static constexpr std::size_t format_5_fields = 12;

  std::string name;
  std::uint64_t saved = 0;
  std::uint64_t holder = 0;  // The publisher that opened it last.
  bool closed = false;       // It is forgotten.
  /// What it has saved on each port since its last record; in a checkpoint, in all. A change may take the
  /// ports to different shards. A session without a name of the user's has none.
  std::vector<PortCount> ports;
  // These two are zero if it has no home, or no publisher has opened it since format 2 or a change.
  std::uint64_t epoch = 0;  // The holder's. A newer publisher has a greater one.
  std::uint64_t birth = 0;  // The first epoch since the name was last closed.
  /// At its home: the other shards that it may have saved on. A record adds to them.
  std::vector<ShardId> shards;
  /// The certificate that opened it last, and whose share it counts towards. Empty: as before, or unknown.
  std::string owner;
  std::vector<SavedId> ids;         // Of the messages since its last record. Empty in a checkpoint.
  std::vector<BrokerQueue> queues;  // Oldest first. Empty: as before.
  std::uint32_t number =
      0;  // From now on it stands for this session in this shard. Zero: as before, or none.
  std::vector<Sequence> sequences;  // As `ids`.
};

/// The short form of a Session that only counts more items, none of them with a digest or an id.
struct Published {
  struct OnPort {
    std::uint32_t federate = 0;
    std::uint32_t messages = 0;
    std::uint32_t declarations = 0;
  };

  std::uint32_t session = 0;  // Its number.
  std::uint32_t items = 0;
  std::vector<OnPort> ports;
};

struct SubscriberPosition {
  std::uint32_t subscriber = 0;  // See history/subscribers.hpp.
  Cursor cursor;
};

struct QueuedMessage {
  Tag tag;
  Bytes payload;
};

/// Formats 1 to 4 did not say.
enum class ScheduledBy : std::uint8_t { unknown, reaction, tardy_handler };

struct ScheduledAction {
  Tag tag;
  std::uint16_t action = 0;
  Bytes payload;
  ScheduledBy by = ScheduledBy::unknown;

  static constexpr std::size_t format_4_fields = 3;
};

/// An input has one of these for each range of tags that timed out and is still ahead. The last has its
/// queue.
struct InputSnapshot {
  std::uint32_t input = 0;
  Tag timed_out_from;
  Tag timed_out_until;
  std::vector<QueuedMessage> queue;
};

/// A tag whose first phase is done, with what triggered it.
struct OpenTag {
  Tag tag;
  std::uint64_t inputs = 0;
  std::uint64_t timers = 0;
  std::uint64_t actions = 0;
  bool ends_stream = false;
  std::optional<Duration> maxwait;  // For later tags.

  static constexpr std::size_t format_2_fields = 5;
};

namespace old {
struct Snapshot;
}  // namespace old

/// One federate, whole, as it stands at this place in the log.
struct Snapshot {
  std::uint32_t federate = 0;
  Tag floor;  // The first tag that it could still start.
  Duration maxwait{};
  bool ended = false;
  std::optional<OpenTag> open_tag;
  std::vector<Time> next_ticks;
  std::vector<ScheduledAction> actions;
  std::vector<InputSnapshot> inputs;
  std::uint32_t state_version = 0;  // `none` if it has never started.
  Bytes state;
  std::uint32_t spun = 0;  // Of its allowance for microsteps at the time of `floor`.
  Schedule schedule;
  std::optional<Beat> beat;  // If it has a budget.
  std::optional<Tenure> tenure;
  std::optional<OwnSettings> settings;
  std::optional<Missed> missed;

  [[nodiscard]] bool is_signed_off() const { return tenure && !tenure->is_on(); }
  /// It has made the last step of its tenure, if it makes steps.
  [[nodiscard]] bool is_vacant() const { return is_signed_off() && floor > tenure->last && !open_tag; }
  /// For one that is vacant.
  [[nodiscard]] bool keeps_for_next_holder() const {
    return std::ranges::any_of(inputs, [this](const InputSnapshot& input) {
      return !input.queue.empty() && input.queue.back().tag >= floor;
    });
  }

  using UpToFormat5 = old::Snapshot;
};

/// Further messages for the first Snapshot of a generation, since no entry could hold a large backlog. They
/// are on time, and later than those that the input has.
struct Queued {
  std::uint32_t federate = 0;
  std::uint32_t input = 0;
  std::vector<QueuedMessage> messages;
};

/// How far an outbound link's receiver has got.
struct Receipt {
  Index position = 0;  // The last entry with messages for it that it has committed.
  Index clear = 0;     // It needs nothing up to here.
};

/// Steps before `until` may have been let out and lost, so a federate keeps its code until it is past them.
struct Remake {
  Time until = Time::min();  // This, once all are.
};

/// A sink that has failed, and the first message that it may lack. The cursor counts those of all sinks.
struct SinkPlace {
  std::uint32_t sink = 0;
  Cursor cursor;
  std::optional<Time> failed_tag;
};

/// Sinks have been given everything through that entry, but for those that are behind.
struct SinkPlaces {
  Index through = 0;
  std::vector<SinkPlace> behind;  // By sink.
};

/// One of the counts behind the shard's metrics. See metrics/numbering.hpp.
struct Total {
  std::uint32_t number = 0;
  std::uint64_t value = 0;
};

/// From here on the shard writes, sends and behaves by this level. In the shard that decides stops, this
/// record is what raises the federation's.
struct Level {
  std::uint32_t level = first_level;
};

/// The shard's own tables. It opens a round of snapshots.
struct Checkpoint {
  std::vector<LinkPosition> inbound;
  std::vector<Tag> next_arrivals;  // For each channel from another shard, the tag after its last message.
  std::vector<Receipt> outbound;
  std::vector<Session> sessions;
  std::vector<Cursor> subscribers;  // Their places: nothing before is owed to them.
  Index sinks_done = 0;             // Sinks have been given everything through this entry.
  Time ceiling{};
  Lease lease;
  std::optional<Tag> stop;
  std::vector<Gap> gaps;
  std::vector<Quarantine> quarantined;
  std::vector<std::uint64_t> loop_messages;  // So far on each channel in a loop, in channel order.
  std::vector<Overtaken> overtaken;          // For the links that lack anything.
  Remake remake;
  Time stop_made = forever;  // These two are as in StopAt.
  bool stop_requested = false;
  Stops stops;
  std::vector<Cursor> acknowledged;  // None has a message between this and its place. Empty: at their places.
  std::vector<std::uint32_t> ended_imports;  // Only format 3 has any.
  bool sessions_listed = false;  // No leader of format 1 or 2 has run since the beginning or the last change.
  SinkPlaces sink_places;
  std::vector<Lead> leads;         // Only in format 3.
  std::vector<TypeFacts> claims;   // Those of each Claim so far, in order.
  std::vector<Facts> state_facts;  // For each type, as in its last Switch that had any. Or empty.
  std::vector<SavedId> known_ids;
  std::vector<Anchor> anchors;           // By link, and then by number.
  std::vector<AnchorMark> anchor_marks;  // For the channels that feed sinks.
  std::vector<Tag> frontiers;            // For each channel from another shard. Or empty.
  std::vector<Total> totals;             // Of what the sinks have been through.
  ShardSettings settings;
  Edition edition;
  std::vector<Absence> absences;
  NodeList nodes;
  std::vector<Sequence> sequences;
  std::vector<CodeDigest> digests;  // Each so far in this generation.
  std::vector<CodeId> modules;      // Those that the schedules name. Sorted.
  std::vector<Cut> cuts;            // For each reader that has yet to be told of some, their sum.
  Debts debts;
  Held held;
  std::uint32_t level = first_level;

  static constexpr std::size_t format_1_fields = 13;
  static constexpr std::size_t format_2_fields = 16;
  static constexpr std::size_t format_3_fields = 22;
  static constexpr std::size_t format_5_fields = 33;
};

/// A federate that the round could not snapshot, and the entry with its last snapshot (0: it has none).
struct Straggler {
  std::uint32_t federate = 0;
  Index snapshot = 0;
};

/// Every federate but the stragglers has a snapshot between the checkpoint's entry and here.
struct RoundDone {
  Index checkpoint = 0;
  std::vector<Straggler> stragglers;
};

struct SinksDone {
  Index index = 0;
  SinkPlaces places;          // If they say more than `index`.
  std::vector<Total> totals;  // Those that have changed up to there.

  static constexpr std::size_t format_2_fields = 1;
  static constexpr std::size_t format_3_fields = 2;
};

/// Makes some bytes from earlier ones.
struct Delta {
  std::uint32_t front = 0;  // So many stay at each end.
  std::uint32_t back = 0;
  bool packed = false;  // Then `middle` is a zstd frame, whose prefix is the bytes that it replaces.
  Bytes middle;
};

/// What a federate's steps so far have left, so that no recovery has to make them again. One follows a Python
/// federate's steps in the same entry, and one comes before a Switch of a running C++ federate.
struct Saved {
  std::uint32_t federate = 0;
  bool whole = false;  // Otherwise `state` and `actions` add to the federate's last Saved or Snapshot.
  std::uint32_t state_version = 0;
  Delta state;
  std::uint32_t checksum = 0;  // Of the state that results.
  std::uint32_t spun = 0;
  std::optional<OpenTag> open_tag;
  std::vector<ScheduledAction> actions;  // Unless it is whole, none that a Stamp has.
};

// Enumerators.

/// Adds to the federation's table of enumerators, in the shard that decides stops. See model/name_table.hpp.
struct Claim {
  std::vector<TypeFacts> types;
};

// Copies.

/// The leader has given one copy's place to another node. Only the ballots say where the copies are.
struct Move {
  enum class Cause : std::uint8_t { silence, node_back, new_home };

  NodeId from = 0;
  NodeId to = 0;
  Cause cause = Cause::silence;

  [[nodiscard]] std::string_view cause_text() const {
    if (cause == Cause::new_home) return "nodes changed";
    return cause == Cause::silence ? "node silent" : "node back";
  }
};

// Seats.

/// A holder's messages on one input, or its actions, were due after its last step, and nobody gets them.
struct Dropped {
  std::uint32_t federate = 0;
  std::uint32_t input = none;  // None for actions.
  Tag signed_off;
  std::uint64_t count = 0;
  Tag first;  // These two are when they were due.
  Tag last;
};

/// A note is stored under its position here. A CodeDigest comes before the first Rebind to its module.
using Note =
    std::variant<Resume, Timeout, Tardy, Stamp, Overrun, MaxwaitChange, EndOfStream, Progress, Ceiling, Skip,
                 StopAt, Gap, StopRequest, Quarantine, Release, LinkPosition, Session, SubscriberPosition,
                 Snapshot, Checkpoint, RoundDone, SinksDone, Bearing, Passage, Stall, Overtaken, Lease,
                 Holding, old::NewCode, Remake, Stops, FarFrontier, Lead, Saved, Anchor, Claim, Tenure,
                 NewSettings, ShardSettings, Edition, Move, Dropped, old::CodeSpans, Absence, Involved,
                 Published, NodeList, Timeouts, Queued, Rebind, Switch, CodeDigest, Cut, Held, Level>;

}  // namespace tw::history

#pragma once

// All that is said to one shard: the clients' frozen messages, and then the operators'. A frame is one
// encoded Request or Reply. Federates and channels are numbered as in the shard's ShardSpec.

#include <boost/mp11/list.hpp>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "history/notes.hpp"
#include "protocol/backup.hpp"
#include "protocol/explanation.hpp"
#include "protocol/fleet.hpp"
#include "protocol/frozen/kinds.hpp"
#include "protocol/mend.hpp"
#include "protocol/settings.hpp"
#include "protocol/standing.hpp"
#include "skew/clock_watch.hpp"

namespace tw::protocol {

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

/// Signs ingress ports off in their clients' stead. The answer is Tenures, for each that has not ended.
struct ForceOff {
  std::vector<std::uint32_t> federates;
  std::string holder;  // And every seat that this one holds.
  bool bars = false;   // Those whom it signs off may not sign on again until a Readmit.
  std::vector<std::string> forced_elsewhere;  // Nor may these holders.
};

/// For the shard that decides stops. It logs the `wanted` list if that is the next version. The answer is the
/// NodeList that is then committed.
struct EditNodes {
  std::optional<NodeList> wanted;
};

/// A kind is its position, so a new one goes at the end of each list.
using Request =
    boost::mp11::mp_push_back<ClientRequest, GetStatus, StopAt, Release, Explain, ConfirmStatus, ConcludeStop,
                              ForceOff, GetSettings, ProposeSettings, HoldForSettings, DecideSettings,
                              GetFleet, Readmit, EditNodes, CutShard, KeepLog, ReadLog, Mend, RaiseLevel>;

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

using Reply =
    boost::mp11::mp_push_back<ClientReply, ShardStatus, Explanation, Tenures, SettingsInForce, Proposed,
                              Decided, Fleet, Readmitted, NodeList, ShardCut, LogPiece, Mended>;

}  // namespace tw::protocol

#pragma once

// A whole federation on the shipped core, log, replication and link code, with a fake network, disks and
// clocks.

#include <deque>
#include <functional>
#include <span>
#include <string_view>

#include "audit/findings.hpp"
#include "history/batch.hpp"
#include "protocol/client_messages.hpp"
#include "shard/worker/envelope.hpp"
#include "sim/wires.hpp"

namespace tw::sim {

/// Nothing means that the connection closed.
using ReplyHandler = std::function<void(const std::optional<protocol::Reply>&)>;
using FrameHandler = std::function<void(const std::optional<ByteView>&)>;

/// Gives a seat's Commands as Messages with no cursors of their own, and its receipts as Saved.
FrameHandler decoding_for(ReplyHandler handler);

/// What the nodes' observers were told.
struct Happenings {
  struct Entry {
    Time time{};
    NodeId node = 0;
    ShardId shard = 0;
    std::string text;
  };
  struct Release {
    Time time{};
    FederateId federate = 0;
    Tag tag;
  };

  struct Alarm {
    NodeId node = 0;
    skew::Alarm alarm;
  };

  std::vector<Alarm> clock_alarms;
  std::vector<Entry> warnings;
  std::vector<Entry> halts;
  std::vector<Entry> takeovers;
  std::vector<Entry> stop_requests;
  std::vector<Entry> unattended_stops;
  std::vector<Release> releases;
  std::map<ShardId, std::vector<protocol::Owing>> behind;  // At each shard's last full status.
  std::map<FederateId, std::size_t> overruns;
  /// The connections that real nodes would have made for the frames so far, with the lower address first.
  std::set<std::pair<WorkerAddress, WorkerAddress>> connections;
  /// The highest committed total of releases, timeouts and tardy messages that any leader has told of.
  std::map<FederateId, std::uint64_t> counted;
};

/// From the text of a federation file.
Plan plan_text(std::string_view federation, const abi::Catalog& catalog, std::uint32_t nodes,
               std::uint32_t copies);

class Cluster : private Surroundings {
 public:
  /// Time starts 100 ms before the origin, with no node running.
  Cluster(Plan plan, abi::Catalog catalog, std::uint64_t seed = 1);
  /// From the text of a federation file.
  Cluster(std::string_view federation, const abi::Catalog& catalog, std::uint32_t nodes, std::uint32_t copies,
          std::uint64_t seed = 1);
  ~Cluster() override;

  [[nodiscard]] const Plan& plan() const { return plan_; }
  [[nodiscard]] Placement find(std::string_view federate) const;
  Host& host(NodeId node) { return hosts_.at(node); }
  /// By the latest list that was decided. Each of its nodes has a host, and those that run tell each other.
  [[nodiscard]] const NodeMap& nodes() const { return nodes_; }
  [[nodiscard]] Time now() const { return timeline.now(); }
  void run_until(Time end) { timeline.run_until(end); }
  void run_for(Duration duration) { run_until(now() + duration); }

  void start(NodeId node);
  void start_all();
  /// Peers see its connections close.
  void kill(NodeId node);
  /// Peers hear nothing.
  void lose_power(NodeId node);
  /// Peers see its connections close and open again.
  void reconnect(NodeId node);
  /// From now on, frames between nodes go in packets.
  void use_packets();
  void isolate(NodeId node);
  void heal();
  /// Puts it on the disk of each host that runs.
  void ship(const Module& module);
  void ship(const Module& module, NodeId node) { host(node).modules.kept.emplace(module.id, module.catalog); }
  void set_lag(std::string_view federate, Duration lag);

  /// The node that most lately began to serve the shard, if it still believes that it does.
  [[nodiscard]] std::optional<NodeId> leader_of(ShardId shard) const;

  /// The homes, and the others if hosts take copies.
  [[nodiscard]] std::vector<WorkerAddress> possible_holders(ShardId shard) const;
  shard::ClientId connect(ShardId shard, NodeId node, ReplyHandler handler);
  shard::ClientId connect_for_frames(ShardId shard, NodeId node, FrameHandler handler);
  /// `permit` outlives the cluster's run.
  void request(shard::ClientId client, const protocol::Request& request,
               const protocol::Permit& permit = protocol::Permit::unlimited());
  void send_frame(shard::ClientId client, Bytes frame,
                  const protocol::Permit& permit = protocol::Permit::unlimited());
  void disconnect(shard::ClientId client);
  /// Sends one request to the shard's leader, and runs until it answers or a second has passed.
  std::optional<protocol::Reply> ask(ShardId shard, const protocol::Request& request);

  /// The same for the copy on that node.
  std::optional<protocol::Reply> ask(ShardId shard, NodeId node, const protocol::Request& request,
                                     Duration patience);
  /// Stops every shard at `tag`, and runs until all have drained. Returns false if they do not within
  /// `patience`. Either way it goes on attending the stop, which a later call can move.
  bool stop_at(Tag tag, Duration patience = std::chrono::seconds{5});
  /// Has the decider log that the stop took place, as a coordinator does once all have agreed. Without this,
  /// the next start calls the stop off.
  bool conclude_stop();
  /// Asks each shard, and returns the answers.
  std::vector<protocol::ShardStatus> propose_stop(Tag tag);
  [[nodiscard]] ShardId decider() const { return decider_among(plan_.shards); }
  /// For each shard, whether it makes every tick.
  [[nodiscard]] std::vector<bool> ticking() const;
  /// From now on, a coordinator keeps every shard from giving up its stop.
  void attend_stops();

  /// The entries that the shard's leader still holds.
  std::vector<storage::Entry> history(ShardId shard);
  /// What `tagwarden incidents` would read of the shard, given those nodes' folders.
  std::vector<storage::Entry> kept_incidents(ShardId shard, std::span<const WorkerAddress> copies);
  /// Every record of that kind in the shard's history. Payload views do not outlive the call.
  template <class Record>
  std::vector<Record> records(ShardId shard) {
    std::vector<Record> found;
    for (const storage::Entry& entry : history(shard)) {
      history::scan_batch(*entry.payload, [&](const Record& record) { found.push_back(record); });
    }
    return found;
  }
  /// Checks every shard's history against the five promises.
  audit::Findings verify(bool stop_completed);

  Timeline timeline;
  Fabric fabric{timeline};
  std::optional<Wires> wires;
  shard::ReplicaOptions options;  // For the nodes that start from now on.
  Happenings happenings;
  std::function<void(ByteView frame)> wiretap;     // Sees each frame that a worker sends to another.
  std::optional<ShardId> out_of_reach;             // Whatever other shards send it is lost.
  std::optional<shard::Envelope::Kind> lost_kind;  // So is every frame of this kind.

 private:
  class Witness;
  struct Connection {
    ShardId shard = 0;
    WorkerAddress worker;
    FrameHandler handler;
  };

  void send(WorkerAddress from, WorkerAddress to, Bytes frame) override;
  void send(shard::ClientId to, Bytes frame) override;
  shard::Observer& observer(NodeId node) override;
  std::optional<abi::Catalog> fetch(NodeId node, CodeId module) override;
  void tell_peers(NodeId node, void (shard::Worker::*event)(WorkerAddress));
  void on_decided(NodeId node, const NodeList& list);
  void gossip();
  void forget_process(NodeId node);
  void tell_of_attendance();
  std::optional<protocol::ShardStatus> status_after(ShardId shard, const protocol::Request& request);

  Plan plan_;
  NodeMap nodes_{plan_.cluster};
  abi::Catalog catalog_;
  std::vector<std::unique_ptr<Witness>> witnesses_;
  std::deque<Host> hosts_;
  std::map<ShardId, std::vector<NodeId>> serving_;
  std::map<shard::ClientId, Connection> connections_;
  shard::ClientId last_client_ = 0;
  bool attending_ = false;
  bool is_first_stop_ = true;  // As far as is known, so the decider need not be asked for its number.
};

}  // namespace tw::sim

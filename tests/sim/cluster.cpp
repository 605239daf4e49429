#include "sim/cluster.hpp"

#include "audit/kept_incidents.hpp"
#include "audit/verifier.hpp"
#include "base/error.hpp"
#include "config/load.hpp"
#include "model/node_map.hpp"
#include "protocol/seat_frames.hpp"
#include "shard/move/messages.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration client_delay = 100us;

}  // namespace

Plan plan_text(std::string_view federation, const abi::Catalog& catalog, std::uint32_t nodes,
               std::uint32_t copies) {
  tw::Cluster cluster = config::local_cluster(nodes);
  cluster.copies = copies;
  return config::prepare_text(federation, catalog, cluster).plan;
}

class Cluster::Witness final : public shard::Observer {
 public:
  Witness(Cluster& cluster, NodeId node) : cluster_(cluster), node_(node) {}

  void overran(const ShardSpec& shard, const history::Overrun& overrun, shard::Totals& /*totals*/) override {
    ++cluster_.happenings.overruns[shard.federates[overrun.federate].id];
  }
  Time release_time() override { return cluster_.now(); }
  void released(const ShardSpec& shard, std::uint32_t federate, Tag tag, Time at,
                shard::Totals& totals) override {
    cluster_.happenings.releases.push_back({at, shard.federates[federate].id, tag});
    ++totals.change(federate);
  }
  void timed_out(const ShardSpec& /*shard*/, const history::Timeout& timeout,
                 shard::Totals& totals) override {
    ++totals.change(timeout.federate);
  }
  void tardy(const ShardSpec& /*shard*/, const history::Tardy& tardy, shard::Totals& totals) override {
    ++totals.change(tardy.federate);
  }
  void counted(const ShardSpec& shard, std::span<const history::Total> totals) override {
    for (const auto& [federate, value] : totals) {
      std::uint64_t& highest = cluster_.happenings.counted[shard.federates[federate].id];
      highest = std::max(highest, value);
    }
  }
  void reviewed(const ShardSpec& shard, Time /*now*/, std::span<const protocol::Owing> behind,
                shard::Totals& /*totals*/) override {
    cluster_.happenings.behind[shard.id].assign(behind.begin(), behind.end());
  }
  void serving(const ShardSpec& shard, bool serving) override {
    std::erase(cluster_.serving_[shard.id], node_);
    if (!serving) return;
    cluster_.serving_[shard.id].push_back(node_);
    cluster_.happenings.takeovers.push_back({cluster_.now(), node_, shard.id});
  }
  void stop_requested(const ShardSpec& shard, std::uint32_t federate) override {
    cluster_.happenings.stop_requests.push_back(
        {cluster_.now(), node_, shard.id, shard.federates[federate].name});
  }
  void stop_unattended(const ShardSpec& shard, Tag /*stop*/, std::uint64_t /*number*/) override {
    cluster_.happenings.unattended_stops.push_back({cluster_.now(), node_, shard.id});
  }
  void warn(const ShardSpec& shard, const std::string& text) override {
    cluster_.happenings.warnings.push_back({cluster_.now(), node_, shard.id, text});
  }
  void nodes_decided(const NodeList& list) override { cluster_.on_decided(node_, list); }
  void clock_alarm(const skew::Alarm& alarm) override {
    cluster_.happenings.clock_alarms.push_back({node_, alarm});
  }
  void halted(const ShardSpec& shard, const std::string& reason) override {
    // A filled log that the others have trimmed away before it gets its place is refilled.
    Host& host = cluster_.host(node_);
    const storage::Ballot& ballot = host.log(shard.id)->ballot();
    const bool is_outdated = host.volumes().at(shard.id).was_prefilled && ballot.incarnation == 0 &&
                             ballot.wrote_as == 0 && reason.starts_with("no other disk knows");
    (is_outdated ? cluster_.happenings.warnings : cluster_.happenings.halts)
        .push_back({cluster_.now(), node_, shard.id, reason});
    host.repair_if_damaged(shard.id);
  }

 private:
  Cluster& cluster_;
  NodeId node_;
};

Cluster::Cluster(Plan plan, abi::Catalog catalog, std::uint64_t seed)
    : timeline(seed, -100ms), plan_(std::move(plan)), catalog_(std::move(catalog)) {
  Surroundings& around = *this;
  for (NodeId node = 0; node < plan_.cluster.nodes.size(); ++node) {
    witnesses_.push_back(std::make_unique<Witness>(*this, node));
    hosts_.emplace_back(node, plan_, catalog_, timeline, around);
  }
}

Cluster::Cluster(std::string_view federation, const abi::Catalog& catalog, std::uint32_t nodes,
                 std::uint32_t copies, std::uint64_t seed)
    : Cluster(plan_text(federation, catalog, nodes, copies), catalog, seed) {}

Cluster::~Cluster() = default;

shard::Observer& Cluster::observer(NodeId node) { return *witnesses_.at(node); }

Placement Cluster::find(std::string_view federate) const {
  for (const Placement place : plan_.placements) {
    if (plan_.shards[place.shard].federates[place.federate].name == federate) return place;
  }
  throw Error("there is no federate {}", federate);
}

void Cluster::start(NodeId node) {
  is_first_stop_ = is_first_stop_ && now() <= Time{};
  host(node).start(options);
  tell_peers(node, &shard::Worker::on_peer_connected);
}

void Cluster::ship(const Module& module) {
  for (NodeId node = 0; node < hosts_.size(); ++node) {
    if (host(node).running()) ship(module, node);
  }
}

std::optional<abi::Catalog> Cluster::fetch(NodeId node, CodeId module) {
  for (NodeId peer = 0; peer < hosts_.size(); ++peer) {
    const Host& lender = host(peer);
    if (lender.running() && !lender.paused() && fabric.reaches(node, peer) && fabric.reaches(peer, node) &&
        lender.modules.kept.contains(module))
      return lender.modules.kept.at(module);
  }
  return std::nullopt;
}

void Cluster::start_all() {
  for (NodeId node = 0; node < hosts_.size(); ++node) {
    if (!host(node).running()) start(node);
  }
}

void Cluster::kill(NodeId node) {
  host(node).kill();
  forget_process(node);
  tell_peers(node, &shard::Worker::on_peer_lost);
}

void Cluster::lose_power(NodeId node) {
  host(node).lose_power();
  forget_process(node);
}

void Cluster::on_decided(NodeId node, const NodeList& list) {
  if (nodes_.list().version == 0) gossip();
  if (list.version > nodes_.list().version) nodes_ = NodeMap{with_nodes(plan_.cluster, list), list};
  for (NodeId added = hosts_.size(); added < nodes_.cluster().nodes.size(); ++added) {
    Surroundings& around = *this;
    witnesses_.push_back(std::make_unique<Witness>(*this, added));
    Host& fresh = hosts_.emplace_back(added, plan_, catalog_, timeline, around);
    fresh.takes_copies = true;
    fresh.learn(list);
  }
  timeline.after(timeline.between(0ms, 20ms), [this, node, list] {
    if (host(node).running()) host(node).learn(list);
  });
}

// Far slower than real nodes, so that they go by different lists for long.
void Cluster::gossip() {
  timeline.after(timeline.between(0ms, 60ms), [this] {
    Host& asker = host(timeline.below(hosts_.size()));
    const Host& asked = host(timeline.below(hosts_.size()));
    if (asker.running() && !asker.paused() && asked.running() && !asked.paused())
      asker.learn(asked.nodes().list());
    gossip();
  });
}

void Cluster::forget_process(NodeId node) {
  if (wires) wires->hang_up(node);
  for (auto& [shard, nodes] : serving_) std::erase(nodes, node);
  std::erase_if(connections_, [&](const auto& entry) {
    const Connection& connection = entry.second;
    if (connection.worker.node != node) return false;
    timeline.after(client_delay, [handler = connection.handler] { handler(std::nullopt); });
    return true;
  });
}

void Cluster::tell_peers(NodeId node, void (shard::Worker::*event)(WorkerAddress)) {
  for (NodeId peer = 0; peer < hosts_.size(); ++peer) {
    if (peer == node) continue;
    fabric.carry(node, peer, [this, node, peer, event] {
      for (std::uint32_t worker = 0; worker <= nodes_.cluster().nodes[node].threads; ++worker) {
        host(peer).post_to_all([=](shard::Worker& told) { (told.*event)({node, worker}); });
      }
    });
  }
}

void Cluster::use_packets() {
  wires.emplace(timeline, fabric, std::bind_front(&Cluster::host, this), &shard::Worker::on_peer_frame);
}

void Cluster::reconnect(NodeId node) {
  if (wires) wires->hang_up(node);
  tell_peers(node, &shard::Worker::on_peer_lost);
  tell_peers(node, &shard::Worker::on_peer_connected);
}

void Cluster::isolate(NodeId node) {
  for (NodeId peer = 0; peer < hosts_.size(); ++peer) {
    fabric.cut(node, peer);
    fabric.cut(peer, node);
  }
}

void Cluster::heal() { fabric.heal(); }

void Cluster::set_lag(std::string_view federate, Duration lag) {
  const Placement place = find(federate);
  for (const WorkerAddress copy : plan_.shards[place.shard].copies) {
    host(copy.node).post(copy.worker,
                         [=](shard::Worker& worker) { worker.set_lag(place.shard, place.federate, lag); });
  }
}

std::optional<NodeId> Cluster::leader_of(ShardId shard) const {
  const auto found = serving_.find(shard);
  if (found == serving_.end() || found->second.empty()) return std::nullopt;
  return found->second.back();
}

void Cluster::send(WorkerAddress from, WorkerAddress to, Bytes frame) {
  ByteView rest = frame;
  const shard::Envelope envelope = shard::Envelope::unpack(rest);
  if ((envelope.between_shards() && envelope.to == out_of_reach) || envelope.kind == lost_kind) return;
  if (envelope.kind == shard::Envelope::Kind::move &&
      std::holds_alternative<shard::FillRequest>(from_bytes<shard::MoveMessage>(rest)))
    host(from.node).volumes().at(envelope.to).was_prefilled = true;
  if (wiretap) wiretap(frame);
  if (from.node != to.node) happenings.connections.insert({std::min(from, to), std::max(from, to)});
  if (wires && from.node != to.node) return wires->send(from, to, frame);
  fabric.carry(from.node, to.node, [this, from, to, frame = std::make_shared<const Bytes>(std::move(frame))] {
    host(to.node).post(to.worker,
                       [from, frame](shard::Worker& worker) { worker.on_peer_frame(from, *frame); });
  });
}

std::vector<WorkerAddress> Cluster::possible_holders(ShardId shard) const {
  const std::vector<WorkerAddress>& planned = plan_.shards.at(shard).copies;
  return hosts_.front().takes_copies ? nodes_.sites_of(shard, planned).all() : planned;
}

FrameHandler decoding_for(ReplyHandler handler) {
  return [handler = std::move(handler)](const std::optional<ByteView>& frame) {
    if (!frame) return handler(std::nullopt);
    if (protocol::is_of_kind(*frame, protocol::receipt_kind))
      return handler(protocol::Saved{protocol::saved_in(*frame)});
    if (!protocol::is_of_kind(*frame, protocol::commands_kind))
      return handler(from_bytes<protocol::Reply>(*frame));
    protocol::Messages all;
    all.after = protocol::read_commands(*frame, [&](std::uint32_t channel, Tag tag, ByteView payload) {
      all.messages.push_back({channel, tag, copy_of(payload)});
    });
    handler(std::move(all));
  };
}

shard::ClientId Cluster::connect(ShardId shard, NodeId node, ReplyHandler handler) {
  return connect_for_frames(shard, node, decoding_for(std::move(handler)));
}

shard::ClientId Cluster::connect_for_frames(ShardId shard, NodeId node, FrameHandler handler) {
  const std::vector<WorkerAddress> copies = possible_holders(shard);
  const auto copy = std::ranges::find(copies, node, &WorkerAddress::node);
  ++last_client_;
  if (copy != copies.end() && host(node).running()) {
    connections_[last_client_] = {shard, *copy, std::move(handler)};
  } else {
    timeline.after(client_delay, [handler = std::move(handler)] { handler(std::nullopt); });
  }
  return last_client_;
}

void Cluster::request(shard::ClientId client, const protocol::Request& request,
                      const protocol::Permit& permit) {
  send_frame(client, to_bytes(request), permit);
}

void Cluster::send_frame(shard::ClientId client, Bytes frame, const protocol::Permit& permit) {
  timeline.after(client_delay, [this, client, &permit, frame = std::move(frame)] {
    const auto found = connections_.find(client);
    if (found == connections_.end()) return;
    const Connection& connection = found->second;
    host(connection.worker.node)
        .post(connection.worker.worker, [=, &permit, shard = connection.shard](shard::Worker& worker) {
          worker.on_client_frame(client, shard, frame, permit);
        });
  });
}

void Cluster::disconnect(shard::ClientId client) {
  const auto closed = connections_.extract(client);
  if (!closed) return;
  const Connection& connection = closed.mapped();
  host(connection.worker.node)
      .post(connection.worker.worker, [client, shard = connection.shard](shard::Worker& worker) {
        worker.on_client_closed(client, shard);
      });
}

void Cluster::send(shard::ClientId to, Bytes frame) {
  timeline.after(client_delay, [this, to, frame = std::move(frame)] {
    const auto found = connections_.find(to);
    if (found != connections_.end()) FrameHandler{found->second.handler}(frame);
  });
}

std::optional<protocol::Reply> Cluster::ask(ShardId shard, const protocol::Request& question) {
  const std::optional<NodeId> leader = leader_of(shard);
  return leader ? ask(shard, *leader, question, 1s) : std::nullopt;
}

std::optional<protocol::Reply> Cluster::ask(ShardId shard, NodeId node, const protocol::Request& question,
                                            Duration patience) {
  const auto answer = std::make_shared<std::optional<protocol::Reply>>();
  const shard::ClientId client = connect(shard, node, [answer](const auto& reply) {
    if (!*answer) *answer = reply;
  });
  request(client, question);
  for (const Time limit = now() + patience; !*answer && now() < limit;) run_for(client_delay);
  disconnect(client);
  return *answer;
}

void Cluster::attend_stops() {
  if (!std::exchange(attending_, true)) tell_of_attendance();
}

void Cluster::tell_of_attendance() {
  timeline.after(1s, [this] {
    for (const auto& [shard, nodes] : serving_) {
      for (const NodeId node : nodes) {
        const shard::ClientId client = connect(shard, node, [](const auto&) {});
        request(client, protocol::GetStatus{.brief = true, .stopping = true});
        timeline.after(3 * client_delay, [this, client] { disconnect(client); });
      }
    }
    tell_of_attendance();
  });
}

std::optional<protocol::ShardStatus> Cluster::status_after(ShardId shard, const protocol::Request& request) {
  const std::optional<protocol::Reply> reply = ask(shard, request);
  const auto* status = reply ? std::get_if<protocol::ShardStatus>(&*reply) : nullptr;
  return status == nullptr ? std::nullopt : std::optional{*status};
}

std::vector<protocol::ShardStatus> Cluster::propose_stop(Tag tag) {  // NOLINT(misc-no-recursion)
  protocol::StopAt stop{tag};
  const bool is_guess = is_first_stop_;
  if (!is_first_stop_) {
    const auto decided = status_after(decider(), protocol::GetStatus{.brief = true});
    if (!decided) return {};
    stop.number = decided->stop_number;
  }
  std::vector<protocol::ShardStatus> answers;
  for (const ShardSpec& shard : plan_.shards) {
    const auto status = status_after(shard.id, stop);
    if (status && status->stop_number == stop.number) answers.push_back(*status);
    if (status && status->stop_number > 1) is_first_stop_ = false;
  }
  return is_guess && !is_first_stop_ ? propose_stop(tag) : answers;
}

std::vector<bool> Cluster::ticking() const {
  std::vector<bool> marks(plan_.shards.size());
  for (const ShardSpec& shard : plan_.shards) marks[shard.id] = makes_every_tick(shard);
  return marks;
}

bool Cluster::conclude_stop() {
  const auto before = status_after(decider(), protocol::GetStatus{});
  if (!before || !before->stop) return false;
  const auto after = status_after(
      decider(), protocol::ConcludeStop{*before->stop, protocol::Ending::suspended, before->stop_number});
  return after && after->decided_stop.has_taken_place;
}

bool Cluster::stop_at(Tag tag, Duration patience) {
  attend_stops();
  std::vector<std::uint64_t> previous;
  for (const Time limit = std::max(now(), tag.time) + patience; now() < limit; run_for(20ms)) {
    std::vector<std::uint64_t> activity;
    for (const protocol::ShardStatus& status : propose_stop(tag)) {
      if (status.stop == tag && status.drained) activity.push_back(status.activity);
    }
    if (activity.size() == plan_.shards.size() && activity == previous) return true;
    previous = activity;
  }
  return false;
}

std::vector<storage::Entry> Cluster::history(ShardId shard) {
  const std::optional<NodeId> leader = leader_of(shard);
  if (!leader) throw Error("shard {} has no leader", shard);
  // A copy of its disk can be read without disturbing the run.
  storage::SimDisk disk = host(*leader).volumes().at(shard).disk.clone();
  storage::SimRunner runner;
  const auto log = storage::open_log(disk, runner, {});
  std::vector<storage::Entry> entries;
  for (Index index = log->first(); index <= log->last();) {
    if (const std::optional<storage::Entry> entry = log->read(index)) {
      entries.push_back(*entry);
      ++index;
      continue;
    }
    runner.run_all();
    log->poll();
    if (log->failure()) throw Error("{}", *log->failure());
  }
  return entries;
}

std::vector<storage::Entry> Cluster::kept_incidents(ShardId shard, std::span<const WorkerAddress> copies) {
  audit::KeptIncidents incidents;
  std::map<Index, storage::Entry> logged;
  for (const WorkerAddress copy : copies) {
    Volume& volume = host(copy.node).volumes().at(shard);
    incidents.add(storage::LogReader{volume.incidents});
    for (storage::LogReader log{volume.disk}; const std::optional<storage::Entry> entry = log.next();) {
      if (!logged.emplace(entry->index, *entry).second && !entry->thin) logged[entry->index] = *entry;
    }
  }
  std::vector<storage::Entry> kept;
  const auto keep = [&](const storage::Entry& entry) { kept.push_back(entry); };
  for (const auto& [index, entry] : logged) incidents.feed(entry, keep);
  incidents.finish(keep);
  return kept;
}

audit::Findings Cluster::verify(bool stop_completed) {
  audit::Verifier verifier{plan_};
  for (const ShardSpec& shard : plan_.shards) {
    for (const storage::Entry& entry : history(shard.id)) verifier.feed(shard.id, entry);
  }
  return verifier.finish(stop_completed);
}

}  // namespace tw::sim

#include "node/address_announcer.hpp"

namespace tw::node {
namespace {

constexpr Duration between_calls = std::chrono::seconds{10};
/// Nodes start in any order.
constexpr Duration after_no_answer = std::chrono::milliseconds{500};

}  // namespace

client::Topology topology_of(const net::Station& station) {
  client::Topology topology;
  for (const NodeSpec& node : station.cluster.nodes)
    topology.nodes.push_back({node.name, node.host, node.port});
  topology.federation = station.federation;
  topology.plan = station.plan;
  topology.generation = station.generation;
  return topology;
}

AddressAnnouncer::AddressAnnouncer(boost::asio::io_context& io, const net::Station& station,
                                   const std::vector<WorkerAddress>& peers)
    : io_(io), station_(station), expected_(topology_of(station)) {
  for (const WorkerAddress peer : peers) peers_.push_back({peer.node});
}

void AddressAnnouncer::poll() {
  for (Peer& peer : peers_) {
    if (client::steady_now() >= peer.due) call(peer);
  }
}

void AddressAnnouncer::call(Peer& peer) {
  peer.due = client::steady_now() + between_calls;
  const auto answered = [&peer](ByteView /*answer*/) { peer.call.reset(); };
  const auto closed = [&peer](const std::string& /*cause*/) {
    if (!peer.call->reached()) peer.due = client::steady_now() + after_no_answer;
    peer.call.reset();
  };
  peer.call = std::make_unique<client::Connection>(
      io_, expected_.address_of(peer.node), protocol::DirectoryPurpose{}, station_.credentials, &expected_,
      client::Connection::Handlers{answered, closed});
  const protocol::NodeEntry& self = expected_.nodes[station_.node];
  peer.call->send(
      protocol::Question{protocol::StateAddress{station_.plan, station_.node, self.host, self.port}});
}

}  // namespace tw::node

#include "node/gossip.hpp"

#include "base/error.hpp"
#include "base/random.hpp"
#include "os/system_clock.hpp"
#include "storage/sealed.hpp"

namespace tw::node {
namespace {

constexpr Duration between_rounds_of_gossip = std::chrono::seconds{5};
constexpr Duration between_rounds_while_behind = std::chrono::milliseconds{500};

std::uint64_t digest_of(const KnownNodes& known) {
  return known.list.version == 0 && known.addresses.empty() ? 0 : storage::checksum(to_bytes(known), 0);
}

protocol::NodeEntry entry_of(const NodeSpec& node) { return {node.name, node.host, node.port, node.retired}; }

/// Its successors in a de Bruijn graph, and in the ring.
std::set<NodeId> next_in_line(const std::vector<NodeId>& nodes, NodeId self) {
  const std::size_t place = std::ranges::lower_bound(nodes, self) - nodes.begin();
  std::set<NodeId> next;
  for (const std::size_t other : {2 * place, 2 * place + 1, place + 1})
    next.insert(nodes[other % nodes.size()]);
  return next;
}

}  // namespace

Gossip::Gossip(boost::asio::io_context& io, const net::Station& station, KnownNodes known,
               const Cluster& planned, Adopt adopt)
    : io_(io),
      station_(station),
      known_(std::move(known)),
      digest_(digest_of(known_)),
      planned_(planned),
      adopt_(std::move(adopt)) {
  expected_.federation = station.federation;
  expected_.plan = station.plan;
  expected_.generation = station.generation;
}

void Gossip::start(std::vector<NodeId> neighbours) {
  neighbours_ = std::move(neighbours);
  for (const NodeId node : neighbours_) call(node, false);
  alarm_.set(neighbours_.empty() ? Duration{} : between_rounds_while_behind);
}

void Gossip::ask_soon() {
  if (!std::exchange(is_behind_, true)) alarm_.set(between_rounds_while_behind / 5);
}

std::vector<NodeId> Gossip::current_nodes() const {
  const std::shared_ptr<const NodeMap> map = station_.nodes.get();
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < map->cluster().nodes.size(); ++node) {
    if (!map->cluster().nodes[node].retired) nodes.push_back(node);
  }
  return nodes;
}

void Gossip::tick() {
  std::erase_if(calls_, [](const auto& call) {
    return !call.second || call.second->silence() > between_rounds_of_gossip;
  });
  std::vector<NodeId> nodes = ++rounds_ % 2 == 0 && !neighbours_.empty() ? neighbours_ : current_nodes();
  std::erase(nodes, station_.node);
  if (const NodeId node = nodes.empty() ? none : nodes[random_number() % nodes.size()];
      node != none && !calls_.contains(node) && !station_.spec_of(node).retired)
    call(node, false);
  alarm_.set(is_behind_ && !nodes.empty() ? between_rounds_while_behind : between_rounds_of_gossip);
}

void Gossip::call(NodeId node, bool tells) {
  if (node == station_.node) return;
  expected_.nodes.resize(std::max<std::size_t>(expected_.nodes.size(), node + 1));
  expected_.nodes[node] = entry_of(station_.spec_of(node));
  const auto answered = [this, node, tells](ByteView frame) {
    const auto answer = from_bytes<protocol::Answer>(frame);
    const std::unique_ptr<client::Connection> ended = std::move(calls_[node]);
    if (const auto* told = std::get_if<protocol::NodeGossip>(&answer)) on_answer(*told, tells);
  };
  const auto closed = [this, node](const std::string& /*cause*/) { calls_[node].reset(); };
  calls_[node] = std::make_unique<client::Connection>(
      io_, expected_.address_of(node), protocol::DirectoryPurpose{}, station_.credentials, &expected_,
      client::Connection::Handlers{answered, closed});
  calls_[node]->send(protocol::Question{protocol::NodeGossip{
      station_.plan, digest_, tells ? std::optional{known_} : std::nullopt, station_.node}});
}

void Gossip::on_answer(const protocol::NodeGossip& answer, bool was_told) {
  if (answer.known) hear(*answer.known);
  correct(answer.receiver, answer.receiver_at_first);
  was_answered_ = true;
  is_behind_ = false;
  if (!was_told && answer.digest != digest_ && station_.nodes.get()->has({answer.from}))
    call(answer.from, true);
}

// Files may give a node another address on purpose, so it speaks up only once it has itself moved.
void Gossip::correct(const NodeAddress& believed, const NodeAddress& first) {
  const NodeAddress own = NodeAddress::of(station_.spec_of(station_.node));
  const StatedAddress* last = known_.address_of(station_.node);
  StatedAddress next = last != nullptr ? *last : StatedAddress{station_.node, 0, first};
  const bool is_misplaced =
      believed.port != 0 && believed != own && std::ranges::count(next.former, believed) == 0;
  if (last == nullptr && (!is_misplaced || own == first)) return;
  // What it hears later comes from a process that has taken this one's place.
  if (last != nullptr && (last->address == own ? !is_misplaced : was_answered_)) return;
  std::set<NodeAddress> former{next.former.begin(), next.former.end()};
  former.insert({next.address, believed});
  former.erase(own);
  next = {station_.node,
          std::max<std::uint64_t>(next.serial + 1, os::wall_time().count()),
          own,
          {former.begin(), former.end()}};
  hear({.addresses = {next}});
}

void Gossip::hear(const KnownNodes& news) {
  KnownNodes merged = known_;
  if (!merged.merge(news)) return;
  const std::vector<NodeId> before = current_nodes();
  try {
    adopt_(merged);
  } catch (const std::exception& error) {
    return station_.warn(fmt::format("it cannot take up the list of nodes: {}", error.what()));
  }
  known_ = std::move(merged);
  digest_ = digest_of(known_);
  // Those that have just been retired must hear too.
  std::vector<NodeId> concerned;
  std::ranges::set_union(before, current_nodes(), std::back_inserter(concerned));
  for (const NodeId node : next_in_line(concerned, station_.node)) call(node, true);
}

protocol::NodeGossip Gossip::answer(const protocol::NodeGossip& told) {
  if (told.plan != station_.plan) throw Error("that node runs another plan");
  if (told.known) hear(*told.known);
  protocol::NodeGossip answer{station_.plan, digest_, std::nullopt, station_.node};
  if (told.digest != digest_) answer.known = known_;
  if (!station_.nodes.get()->has({told.from})) return answer;
  answer.receiver = NodeAddress::of(station_.spec_of(told.from));
  answer.receiver_at_first = NodeAddress::of(with_nodes(planned_, known_.list).nodes[told.from]);
  return answer;
}

protocol::NodeChanges Gossip::changes_since(std::uint64_t digest) const {
  protocol::NodeChanges changes{digest_, known_.list.version};
  if (digest == digest_) return changes;
  const std::shared_ptr<const NodeMap> map = station_.nodes.get();
  const std::vector<NodeSpec>& nodes = map->cluster().nodes;
  std::set<NodeId> changed{known_.list.retired.begin(), known_.list.retired.end()};
  for (NodeId node = map->planned_cluster().nodes.size(); node < nodes.size(); ++node) changed.insert(node);
  for (const StatedAddress& stated : known_.addresses) changed.insert(stated.node);
  for (const NodeId node : changed) {
    if (node < nodes.size()) changes.nodes.push_back({node, entry_of(nodes[node])});
  }
  for (const ShardHomes& shard : known_.list.shards) {
    std::vector<NodeId> spares = shard.spares;
    spares.insert(spares.end(), shard.former.begin(), shard.former.end());
    changes.shards.push_back({shard.shard, shard.homes, std::move(spares)});
  }
  return changes;
}

}  // namespace tw::node

#include "client/shard_search.hpp"

#include "model/ring.hpp"

namespace tw::client {
namespace {

/// Mostly it is only an outage, in which all of the shard's clients do this.
constexpr Duration for_nearby_node = std::chrono::milliseconds{500};
constexpr Duration for_other_node = 4 * for_nearby_node;

}  // namespace

void ShardSearch::go_on() {
  const std::vector<NodeId>& copies = topology_.copies_of(shard_);
  const std::size_t nodes = topology_.nodes.size();
  if (copies.size() != copies_to_move_one || nodes <= copies.size() || steady_now() < next_at_) return;
  NodeId node = none;
  do {
    node = nth_nearest(topology_.shards[shard_].copies.front(), asked_++, nodes);
  } while (std::ranges::count(copies, node) > 0);
  next_at_ = instant_in(asked_ < 2 * nearby_nodes ? for_nearby_node : for_other_node);
  const auto on_frame = [this](ByteView frame) {
    const auto reply = from_bytes<protocol::Reply>(frame);
    if (const auto* status = std::get_if<protocol::ShardStatus>(&reply))
      topology_.learn(shard_, status->roster);
  };
  connection_ = std::make_unique<Connection>(io_, topology_.address_of(node), protocol::ShardPurpose{shard_},
                                             topology_.credentials, &topology_,
                                             Connection::Handlers{on_frame, [](const std::string&) {}});
  connection_->send(protocol::Request{protocol::GetStatus{.brief = true}});
}

}  // namespace tw::client

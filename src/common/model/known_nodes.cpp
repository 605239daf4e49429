#include "model/known_nodes.hpp"

#include <algorithm>

namespace tw {

void NodeAddress::give_to(NodeSpec& node) const {
  node.host = host;
  node.port = port;
  node.web_port = web_port;
}

const StatedAddress* KnownNodes::address_of(NodeId node) const {
  const auto found = std::ranges::lower_bound(addresses, node, {}, &StatedAddress::node);
  return found != addresses.end() && found->node == node ? &*found : nullptr;
}

bool KnownNodes::merge(const KnownNodes& other) {
  bool is_news = other.list.version > list.version;
  if (is_news) list = other.list;
  for (const StatedAddress& stated : other.addresses) {
    auto own = std::ranges::lower_bound(addresses, stated.node, {}, &StatedAddress::node);
    if (own == addresses.end() || own->node != stated.node)
      own = addresses.insert(own, {.node = stated.node});
    if (stated <= *own) continue;
    *own = stated;
    is_news = true;
  }
  return is_news;
}

Cluster KnownNodes::locate(const Cluster& planned, const Cluster& filed) const {
  Cluster all = with_nodes(planned, list);
  for (const StatedAddress& stated : addresses) {
    if (stated.node < all.nodes.size()) stated.address.give_to(all.nodes[stated.node]);
  }
  for (const NodeSpec& entry : filed.nodes) {
    const NodeId node = all.find(entry.name);
    const StatedAddress* stated = address_of(node);
    const NodeAddress address = NodeAddress::of(entry);
    if (node != none && (stated == nullptr || std::ranges::count(stated->former, address) == 0))
      address.give_to(all.nodes[node]);
  }
  return all;
}

}  // namespace tw

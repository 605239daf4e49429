#include "client/moved_nodes.hpp"

#include <set>

namespace tw::client {
namespace {

Errand ask_for(const std::vector<NodeId>& sought, NodeId asked, std::optional<Address> address = {}) {
  Errand errand =
      make_errand(asked, protocol::DirectoryPurpose{}, protocol::Question{protocol::FindNodes{sought}});
  errand.address = std::move(address);
  return errand;
}

std::optional<protocol::Whereabouts> whereabouts_in(const Errand& errand) {
  if (!errand.answer) return std::nullopt;
  try {
    auto answer = from_bytes<protocol::Answer>(*errand.answer);
    auto* told = std::get_if<protocol::Whereabouts>(&answer);
    return told == nullptr ? std::nullopt : std::optional{std::move(*told)};
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

std::vector<Errand> inquiries(Hub& hub, const std::vector<NodeId>& missing, const std::set<NodeId>& present) {
  std::set<NodeId> witnesses;
  for (const protocol::ShardEntry& shard : hub.topology().shards) {
    if (std::ranges::find_first_of(shard.copies, missing) == shard.copies.end()) continue;
    std::ranges::copy_if(shard.copies, std::inserter(witnesses, witnesses.end()),
                         [&](NodeId node) { return present.contains(node); });
  }
  std::vector<Errand> errands;
  errands.reserve(witnesses.size());
  for (const NodeId witness : witnesses) errands.push_back(ask_for(missing, witness));
  for (const Address& seed : hub.run([&] { return hub.directory().unlisted_seeds(); }))
    errands.push_back(ask_for(missing, missing.front(), seed));
  return errands;
}

/// A call to each address that the answers give for a missing node, but for the one that has failed.
std::vector<Errand> leads_from(const std::vector<Errand>& inquiries,
                               const std::map<NodeId, Address>& failed) {
  std::set<std::pair<NodeId, Address>> leads;
  for (const Errand& inquiry : inquiries) {
    const std::optional<protocol::Whereabouts> told = whereabouts_in(inquiry);
    if (!told || told->nodes.size() != failed.size()) continue;
    auto entry = told->nodes.begin();
    for (const auto& [node, called] : failed) {
      const Address address{entry->host, entry->port};
      if (address != called) leads.emplace(node, address);
      ++entry;
    }
  }
  std::vector<Errand> errands;
  errands.reserve(leads.size());
  for (const auto& [node, address] : leads) errands.push_back(ask_for({}, node, address));
  return errands;
}

}  // namespace

std::vector<NodeId> find_moved_nodes(Hub& hub, const std::vector<Errand>& errands, Duration timeout) {
  std::set<NodeId> present;
  std::map<NodeId, Address> failed;
  for (const Errand& errand : errands) {
    if (errand.answer) {
      present.insert(errand.node);
    } else if (errand.address) {
      failed[errand.node] = *errand.address;
    }
  }
  if (failed.empty()) return {};
  std::vector<NodeId> missing;
  missing.reserve(failed.size());
  for (const auto& [node, called] : failed) missing.push_back(node);

  std::vector<Errand> asked = inquiries(hub, missing, present);
  canvass(hub, asked, timeout);
  std::vector<Errand> leads = leads_from(asked, failed);
  canvass(hub, leads, timeout);

  std::vector<NodeId> moved;
  for (const Errand& lead : leads) {
    const std::optional<protocol::Whereabouts> told = whereabouts_in(lead);
    if (!told || told->told_by != lead.node || failed.erase(lead.node) == 0) continue;
    hub.run([&] { hub.directory().correct(lead.node, lead.address.value()); });
    moved.push_back(lead.node);
  }
  return moved;
}

void call_the_roll(Hub& hub, Duration timeout) {
  const std::size_t nodes = hub.run([&] { return hub.topology().nodes.size(); });
  std::vector<Errand> errands;
  errands.reserve(nodes);
  for (NodeId node = 0; node < nodes; ++node) errands.push_back(ask_for({}, node));
  canvass(hub, errands, timeout);
  find_moved_nodes(hub, errands, timeout);
}

}  // namespace tw::client

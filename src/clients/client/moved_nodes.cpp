#include "client/moved_nodes.hpp"

#include "model/stop_plan.hpp"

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

bool has_shards(Hub& hub, NodeId node) {
  return std::ranges::any_of(hub.topology().shards, [&](const protocol::ShardEntry& shard) {
    return std::ranges::count(shard.copies, node) > 0;
  });
}

std::vector<Errand> ask_witnesses(Hub& hub, const std::vector<NodeId>& missing,
                                  const std::set<NodeId>& present) {
  std::set<NodeId> witnesses;
  const std::vector<protocol::ShardEntry>& shards = hub.topology().shards;
  const bool all_have_shards =
      std::ranges::all_of(missing, [&](NodeId node) { return has_shards(hub, node); });
  const ShardId hears_the_rest = all_have_shards ? none : decider_among(shards);
  for (ShardId id = 0; id < shards.size(); ++id) {
    const protocol::ShardEntry& shard = shards[id];
    if (id != hears_the_rest && std::ranges::find_first_of(shard.copies, missing) == shard.copies.end())
      continue;
    std::ranges::copy_if(shard.copies, std::inserter(witnesses, witnesses.end()),
                         [&](NodeId node) { return present.contains(node); });
  }
  std::vector<Errand> errands;
  errands.reserve(witnesses.size());
  for (const NodeId witness : witnesses) errands.push_back(ask_for(missing, witness));
  return errands;
}

using Leads = std::set<std::pair<NodeId, Address>>;

/// A call to each of `leads`, and to each address that the answers give for a missing node, but for the one
/// that has failed.
std::vector<Errand> leads_from(const std::vector<Errand>& inquiries, const std::map<NodeId, Address>& failed,
                               Leads leads) {
  for (const Errand& inquiry : inquiries) {
    const std::optional<protocol::Whereabouts> told = whereabouts_in(inquiry);
    if (!told || told->nodes.size() != failed.size()) continue;
    // Behind a forwarded port, a node does not know the address at which it has answered.
    if (failed.contains(told->told_by)) leads.emplace(told->told_by, inquiry.address.value());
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

using Owners = std::map<NodeId, Address>;

Owners owners_of(Hub& hub, const NamedSeeds& seeds) {
  const std::vector<protocol::NodeEntry> nodes = hub.run([&] { return hub.topology().nodes; });
  Owners owners;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (const auto seed = seeds.find(nodes[node].name); seed != seeds.end())
      owners[node] = Address::parse(seed->second);
  }
  return owners;
}

/// Where missing nodes have taken, or by their seeds may have taken, an address that is listed for another.
Leads at_listed_addresses(const std::vector<Errand>& errands, const std::map<NodeId, Address>& failed,
                          const Owners& owners) {
  Leads leads;
  for (const auto& [node, called] : failed) {
    const auto seed = owners.find(node);
    for (const Errand& errand : errands) {
      if (errand.node == node || !errand.address) continue;
      // If the listed node has answered there, that seed is stale.
      const bool is_seed = seed != owners.end() && seed->second == errand.address && !errand.answer;
      if (errand.met ? errand.met == node : is_seed) leads.emplace(node, *errand.address);
    }
  }
  return leads;
}

/// The missing nodes that may be at a seed which does not answer. If it is nobody's, any of them may.
/// One with no shards always may, since it may have told no peer that it had moved there.
std::set<NodeId> suspects_at(Hub& hub, const Address& seed, const std::vector<NodeId>& missing,
                             const Owners& owners) {
  std::set<NodeId> suspects{missing.begin(), missing.end()};
  if (std::ranges::count(owners, seed, &Owners::value_type::second) == 0) return suspects;
  std::erase_if(suspects, [&](NodeId node) {
    return has_shards(hub, node) && owners.contains(node) && owners.at(node) != seed;
  });
  return suspects;
}

std::vector<NodeId> untraceable(Hub& hub, std::vector<NodeId> missing, const Owners& owners) {
  std::erase_if(missing, [&](NodeId node) { return owners.contains(node) || has_shards(hub, node); });
  return missing;
}

Search search_for_missing(Hub& hub, const std::vector<Errand>& errands, Duration timeout,
                          const NamedSeeds& named) {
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

  std::vector<Errand> asked = ask_witnesses(hub, missing, present);
  const std::size_t witnesses = asked.size();
  for (const Address& seed : hub.run([&] { return hub.directory().unlisted_seeds(); }))
    asked.emplace_back(ask_for(missing, missing.front(), seed)).is_for_any = true;
  canvass(hub, asked, timeout);
  const Owners owners = owners_of(hub, named);
  std::vector<Errand> leads = leads_from(asked, failed, at_listed_addresses(errands, failed, owners));
  canvass(hub, leads, timeout);

  Search search;
  for (const Errand& lead : leads) {
    search.elsewhere[lead.address.value()].insert(lead.node);
    const std::optional<protocol::Whereabouts> told = whereabouts_in(lead);
    if (!told || told->told_by != lead.node || failed.erase(lead.node) == 0) continue;
    hub.run([&] { hub.directory().correct(lead.node, lead.address.value()); });
    search.moved.push_back(lead.node);
  }
  std::erase_if(missing, [&](NodeId node) { return !failed.contains(node); });
  for (const Errand& seed : std::span{asked}.subspan(witnesses)) {
    if (seed.answer) continue;
    // A peer's word on whose it is comes first.
    std::set<NodeId> suspects = suspects_at(hub, seed.address.value(), missing, owners);
    if (!suspects.empty()) search.elsewhere.try_emplace(seed.address.value(), std::move(suspects));
  }
  search.untraceable = untraceable(hub, std::move(missing), owners);
  return search;
}

}  // namespace

std::vector<NodeId> find_moved_nodes(Hub& hub, const std::vector<Errand>& errands, Duration timeout) {
  return search_for_missing(hub, errands, timeout, {}).moved;
}

Search call_the_roll(Hub& hub, Duration timeout, const NamedSeeds& named) {
  const std::size_t nodes = hub.run([&] { return hub.topology().nodes.size(); });
  std::vector<Errand> errands;
  errands.reserve(nodes);
  for (NodeId node = 0; node < nodes; ++node) errands.push_back(ask_for({}, node));
  canvass(hub, errands, timeout);
  return search_for_missing(hub, errands, timeout, named);
}

}  // namespace tw::client

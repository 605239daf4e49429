#include "client/operator.hpp"

#include <fmt/core.h>

#include "client/canvass.hpp"

namespace tw::client {
namespace {

/// The status that answers an errand. If there is none, the errand's failure says why.
std::optional<protocol::ShardStatus> status_from(Errand& errand) {
  if (!errand.answer) return std::nullopt;
  try {
    auto reply = from_bytes<protocol::Reply>(*errand.answer);
    if (auto* status = std::get_if<protocol::ShardStatus>(&reply)) return std::move(*status);
    const auto* refused = std::get_if<protocol::Refused>(&reply);
    errand.failure = refused != nullptr ? refused->reason : "it does not lead the shard";
  } catch (const DecodeError& error) {
    errand.failure = error.what();
  }
  return std::nullopt;
}

std::optional<history::Quarantine> quarantine_of(const protocol::ShardStatus& status,
                                                 std::uint32_t federate) {
  const auto found = std::ranges::find(status.quarantined, federate, &history::Quarantine::federate);
  if (found == status.quarantined.end()) return std::nullopt;
  return *found;
}

}  // namespace

Operator::Operator(const std::vector<std::string>& addresses, const ClientOptions& options)
    : hub_(std::make_unique<Hub>(addresses, options)) {
  hub_->require_operator();
}

Operator::~Operator() = default;

Survey Operator::survey() {
  const Topology topology = hub_->run([&] { return hub_->topology(); });
  std::vector<Errand> errands;
  errands.reserve(topology.nodes.size() + topology.shards.size());
  // An empty lookup shows that a node is there, and has a short answer.
  const protocol::Question anyone_there = protocol::FindPorts{};
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    errands.push_back(make_errand(node, protocol::DirectoryPurpose{}, anyone_there));
  }
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    for (const NodeId node : topology.shards[shard].copies) {
      errands.push_back(
          make_errand(node, protocol::ShardPurpose{shard}, protocol::Request{protocol::GetStatus{}}));
    }
  }
  canvass(*hub_, errands, hub_->options().timeout);

  Survey survey{.name = topology.name, .federation = topology.federation};
  auto errand = errands.begin();
  for (const protocol::NodeEntry& node : topology.nodes) {
    survey.nodes.push_back({node, errand->answer ? std::nullopt : std::optional{errand->failure}});
    ++errand;
  }
  for (const protocol::ShardEntry& entry : topology.shards) {
    ShardState& shard = survey.shards.emplace_back(ShardState{.pinned = entry.pinned});
    for (const NodeId node : entry.copies) {
      CopyState& copy = shard.copies.emplace_back(CopyState{.node = node, .status = status_from(*errand)});
      if (!copy.status) copy.failure = errand->failure;
      ++errand;
    }
  }
  return survey;
}

std::string Operator::federate_name(ShardId shard, std::uint32_t federate) {
  if (names_.empty()) {
    for (protocol::FederateEntry& entry : hub_->find_federates("*").federates) {
      names_[{entry.shard, entry.federate}] = std::move(entry.name);
    }
  }
  return names_[{shard, federate}];
}

std::vector<Operator::Released> Operator::release(const std::string& pattern) {
  const std::vector<protocol::FederateEntry> named = hub_->find_federates(pattern).federates;
  const Survey state = survey();
  std::vector<const protocol::FederateEntry*> chosen;
  std::vector<Errand> errands;
  for (const protocol::FederateEntry& entry : named) {
    const CopyState* leader = state.shards.at(entry.shard).leader();
    if (leader == nullptr) {
      throw Unavailable(
          fmt::format("{} is in shard {}, which has no leader within reach", entry.name, entry.shard));
    }
    if (!quarantine_of(*leader->status, entry.federate)) continue;
    chosen.push_back(&entry);
    errands.push_back(make_errand(leader->node, protocol::ShardPurpose{entry.shard},
                                  protocol::Request{protocol::Release{entry.federate}}));
  }
  canvass(*hub_, errands, hub_->options().timeout);

  std::vector<Released> released;
  for (std::size_t i = 0; i < errands.size(); ++i) {
    const std::optional<protocol::ShardStatus> status = status_from(errands[i]);
    if (!status) {
      throw Unavailable(
          fmt::format("the release of {} was not confirmed: {}", chosen[i]->name, errands[i].failure));
    }
    released.push_back({chosen[i]->name, quarantine_of(*status, chosen[i]->federate)});
  }
  return released;
}

}  // namespace tw::client

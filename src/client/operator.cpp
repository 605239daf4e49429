#include "client/operator.hpp"

#include <fmt/core.h>

#include <numeric>

#include "base/overloaded.hpp"
#include "client/canvass.hpp"

namespace tw::client {
namespace {

/// If the errand has no answer of that kind, its failure says why.
template <class Frame, class Expected>
std::optional<Expected> answer_to(Errand& errand) {
  if (!errand.answer) return std::nullopt;
  try {
    auto frame = from_bytes<Frame>(*errand.answer);
    if (auto* expected = std::get_if<Expected>(&frame)) return std::move(*expected);
    errand.failure =
        std::visit(Overloaded{[](const protocol::Refused& refused) { return refused.reason; },
                              [](const protocol::Unknown& unknown) { return unknown.reason; },
                              [](const auto&) { return std::string{"it does not lead the shard"}; }},
                   frame);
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
  Survey survey = outline();
  std::vector<NodeId> nodes(survey.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  update(survey, nodes, false);
  return survey;
}

Survey Operator::outline() {
  const Topology topology = hub_->run([&] { return hub_->topology(); });
  Survey survey{.name = topology.name, .federation = topology.federation};
  for (const protocol::NodeEntry& node : topology.nodes) survey.nodes.push_back({node, "not asked"});
  for (const protocol::ShardEntry& entry : topology.shards) {
    ShardState& shard = survey.shards.emplace_back(
        ShardState{.pinned = entry.pinned, .realtime = entry.realtime, .federates = entry.federates});
    for (const NodeId node : entry.copies) shard.copies.push_back({.node = node});
  }
  return survey;
}

void Operator::update(Survey& survey, const std::vector<NodeId>& nodes, bool brief) {
  // A node with one stuck thread must still have time to say so.
  const protocol::Question question = protocol::GetNode{brief, hub_->options().timeout / 3 * 2};
  std::vector<Errand> errands;
  errands.reserve(nodes.size());
  for (const NodeId node : nodes)
    errands.push_back(make_errand(node, protocol::DirectoryPurpose{}, question));
  canvass(*hub_, errands, hub_->options().timeout);

  std::map<NodeId, NodeAnswer> answers;
  for (Errand& errand : errands) {
    auto status = answer_to<protocol::Answer, protocol::NodeStatus>(errand);
    answers[errand.node] = status ? NodeAnswer{std::move(*status)} : NodeAnswer{errand.failure};
  }
  take_answers(survey, std::move(answers));
}

void Operator::tell(NodeId node, const protocol::Question& order) {
  std::vector errands{make_errand(node, protocol::DirectoryPurpose{}, order)};
  canvass(*hub_, errands, hub_->options().timeout);
  if (answer_to<protocol::Answer, protocol::NodeStatus>(errands[0])) return;
  throw Unavailable(fmt::format("{} did not confirm the request: {}",
                                hub_->run([&] { return hub_->topology().nodes[node].name; }),
                                errands[0].failure));
}

protocol::FederateEntry Operator::locate(const std::string& name) {
  const std::vector<protocol::FederateEntry> named = hub_->find_federates(name).federates;
  if (named.size() == 1) return named.front();
  throw ClientError(fmt::format("\"{}\" names {} federates; choose one{}", name, named.size(),
                                named.empty() ? "" : ", such as '" + named.front().name + "'"));
}

std::optional<protocol::Explanation> Operator::explain(ShardId shard, NodeId leader,
                                                       const protocol::Explain& asked) {
  std::vector errands{make_errand(leader, protocol::ShardPurpose{shard}, protocol::Request{asked})};
  canvass(*hub_, errands, hub_->options().timeout);
  return answer_to<protocol::Reply, protocol::Explanation>(errands[0]);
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
    const std::optional<protocol::ShardStatus> status =
        answer_to<protocol::Reply, protocol::ShardStatus>(errands[i]);
    if (!status) {
      throw Unavailable(
          fmt::format("the release of {} was not confirmed: {}", chosen[i]->name, errands[i].failure));
    }
    released.push_back({chosen[i]->name, quarantine_of(*status, chosen[i]->federate)});
  }
  return released;
}

}  // namespace tw::client

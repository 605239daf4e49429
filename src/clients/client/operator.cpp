#include "client/operator.hpp"

#include <fmt/core.h>

#include <numeric>
#include <ranges>
#include <set>
#include <thread>

#include "base/overloaded.hpp"
#include "client/canvass.hpp"
#include "client/leader_call.hpp"
#include "client/node_call.hpp"

namespace tw::client {
namespace {

/// On top of the timeout, for the takeover that a release causes.
constexpr Duration release_patience = std::chrono::seconds{30};
/// A sink or a tardy handler fails on what is already behind it, so its progress does not show that it works.
constexpr auto release_trial = std::chrono::milliseconds{250};
/// The answers cannot show that a node is absent if it has only just frozen, or has no copy.
constexpr auto silence_of_the_absent = std::chrono::seconds{10};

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

/// The homes that some shard's leader goes on without, by the answers so far.
std::set<NodeId> nodes_left_out(const Survey& survey, std::vector<Errand>& errands) {
  std::map<NodeId, NodeAnswer> answers;
  for (Errand& errand : errands) {
    if (auto status = answer_to<protocol::Answer, protocol::NodeStatus>(errand))
      answers[errand.node] = std::move(*status);
  }
  Survey so_far = survey;
  take_answers(so_far, std::move(answers));
  std::set<NodeId> nodes;
  for (const ShardState& shard : so_far.shards) {
    if (shard.leader() == nullptr) continue;
    const protocol::ShardStatus& status = shard.leader()->status.value();
    for (const NodeId home : shard.planned) {
      if (status.vacant == home || std::ranges::count(status.holders, home) == 0) nodes.insert(home);
    }
  }
  return nodes;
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

Operator::~Operator() {  // NOLINT(bugprone-exception-escape): only a child of `fork` could throw.
  hub_->run([this] { to_leaders_.clear(); });
}

Survey Operator::survey() {
  Survey survey = outline();
  std::vector<NodeId> nodes(survey.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::vector<ShardId> shards(survey.shards.size());
  std::iota(shards.begin(), shards.end(), 0);
  look_for_copies(survey, nodes, shards);
  return survey;
}

Survey Operator::survey(const std::vector<ShardId>& shards, std::uint64_t nodes_version) {
  const Instant deadline = instant_in(hub_->options().timeout);
  while (hub_->run([&] { return hub_->topology().nodes_version; }) < nodes_version) {
    if (steady_now() > deadline) throw Unavailable("the node that answers has yet to get the list of nodes");
    hub_->run([&] { hub_->directory().probe(); });
    std::this_thread::sleep_for(std::chrono::milliseconds{50});
  }
  Survey survey = outline();
  std::set<NodeId> nodes;
  for (const ShardId id : shards) {
    const ShardState& shard = survey.shards.at(id);
    nodes.insert(shard.planned.begin(), shard.planned.end());
    nodes.insert(shard.spares.begin(), shard.spares.end());
  }
  look_for_copies(survey, {nodes.begin(), nodes.end()}, shards, true);
  return survey;
}

// A call to a host that is gone would last for the whole timeout, so a retired node is asked only if need be.
void Operator::look_for_copies(Survey& survey, std::vector<NodeId> nodes, const std::vector<ShardId>& shards,
                               bool brief) {
  const auto is_retired = [&](NodeId node) { return survey.nodes[node].entry.retired; };
  std::erase_if(nodes, is_retired);
  update(survey, nodes, brief);
  std::set<NodeId> rest;
  for (const ShardId id : shards) {
    const ShardState& shard = survey.shards[id];
    for (const CopyState& copy : shard.copies) rest.insert(copy.node);
    if (std::ranges::none_of(shard.copies, &CopyState::sound))
      rest.insert(shard.spares.begin(), shard.spares.end());
  }
  std::erase_if(rest, std::not_fn(is_retired));
  if (!rest.empty()) update(survey, {rest.begin(), rest.end()}, brief);
}

Survey Operator::outline() {
  const Topology topology = hub_->run([&] { return hub_->topology(); });
  Survey survey{.name = topology.name, .federation = topology.federation};
  for (const protocol::NodeEntry& node : topology.nodes)
    survey.nodes.push_back({.entry = node, .failure = "not asked", .is_gone = node.retired});
  for (const protocol::ShardEntry& entry : topology.shards) {
    ShardState& shard = survey.shards.emplace_back(ShardState{.pinned = entry.pinned,
                                                              .realtime = entry.realtime,
                                                              .federates = entry.federates,
                                                              .senders = entry.senders,
                                                              .planned = entry.copies,
                                                              .spares = entry.spares});
    for (const NodeId node : entry.copies) shard.copies.push_back({.node = node});
  }
  return survey;
}

void Operator::update(Survey& survey, const std::vector<NodeId>& nodes, bool brief) {
  // A node with one stuck thread must still have time to say so.
  const protocol::Question question = protocol::GetNode{brief, hub_->options().timeout / 3 * 2};
  std::map<NodeId, NodeAnswer> answers;
  const auto ask = [&](const std::vector<NodeId>& asked) {
    std::vector<Errand> errands;
    errands.reserve(asked.size());
    for (const NodeId node : asked)
      errands.push_back(make_errand(node, protocol::DirectoryPurpose{}, question));
    std::optional<Instant> absent_at;
    canvass(*hub_, errands, hub_->options().timeout, {}, [&](const std::vector<NodeId>& silent) {
      if (!passes_over_absent_) return false;
      if (!absent_at) absent_at = instant_in(silence_of_the_absent);
      if (steady_now() > *absent_at) return true;
      const std::set<NodeId> left_out = nodes_left_out(survey, errands);
      return std::ranges::all_of(
          silent, [&](NodeId node) { return unanswered_.contains(node) || left_out.contains(node); });
    });
    for (Errand& errand : errands) {
      unanswered_.erase(errand.node);
      if (!errand.answer) unanswered_.insert(errand.node);
      auto status = answer_to<protocol::Answer, protocol::NodeStatus>(errand);
      answers[errand.node] = status ? NodeAnswer{std::move(*status)} : NodeAnswer{errand.failure};
      if (!errand.address) continue;
      survey.nodes[errand.node].entry.host = errand.address->host;
      survey.nodes[errand.node].entry.port = errand.address->port;
    }
    return errands;
  };
  ask(look_at_seeds(*hub_, ask(nodes), hub_->options().timeout));
  take_answers(survey, std::move(answers));
}

void Operator::tell(NodeId node, const protocol::Question& order) {
  // Another node that has moved to its address would obey too.
  std::vector errands{
      make_errand(node, protocol::DirectoryPurpose{}, protocol::Question{protocol::GetNodeChanges{}})};
  canvass(*hub_, errands, hub_->options().timeout);
  if (errands[0].answer) {
    errands = {make_errand(node, protocol::DirectoryPurpose{}, order)};
    canvass(*hub_, errands, hub_->options().timeout);
    if (answer_to<protocol::Answer, protocol::NodeStatus>(errands[0])) return;
  }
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

bool Operator::is_outdated() const { return hub_->is_outdated(); }

protocol::StoredPlan Operator::fetch_plan() { return hub_->fetch_plan(); }

KnownNodes Operator::fetch_nodes() { return hub_->fetch_nodes(); }

std::optional<Bytes> Operator::download(const std::string& name) {
  const Topology topology = hub_->run([&] { return hub_->topology(); });
  // A silent node costs little, and a slow one is still heard.
  for (const Duration patience : {Duration{std::chrono::seconds{2}}, hub_->options().timeout}) {
    for (const protocol::NodeEntry& node : topology.nodes) {
      try {
        if (auto file = NodeCall{{node.host, node.port}, topology.credentials, patience}.download(name))
          return file;
      } catch (const ClientError&) {
        continue;
      }
    }
  }
  return std::nullopt;
}

std::optional<Bytes> Operator::download(const protocol::NodeEntry& node, const std::string& name) {
  const auto credentials = hub_->run([&] { return hub_->topology().credentials; });
  try {
    return NodeCall{{node.host, node.port}, credentials, hub_->options().timeout}.download(name);
  } catch (const ClientError&) {
    return std::nullopt;
  }
}

void Operator::move_devices(const protocol::NodeEntry& node, std::vector<TypeCode> modules) {
  const auto credentials = hub_->run([&] { return hub_->topology().credentials; });
  NodeCall{{node.host, node.port}, credentials, hub_->options().timeout}.ask<protocol::Taken>(
      protocol::MoveDevices{std::move(modules)});
}

protocol::Installed Operator::installed_on(const protocol::NodeEntry& node) {
  const auto credentials = hub_->run([&] { return hub_->topology().credentials; });
  const Duration patience =
      later_by(hub_->options().timeout, std::chrono::seconds{10});  // It runs that program.
  return NodeCall{{node.host, node.port}, credentials, patience}.ask<protocol::Installed>(
      protocol::GetInstalled{});
}

std::map<ShardId, protocol::Reply> Operator::ask_leaders(const std::map<ShardId, protocol::Request>& requests,
                                                         Duration patience) {
  const std::vector<protocol::ShardEntry> shards = hub_->run([&] { return hub_->topology().shards; });
  std::vector<Errand> errands;
  for (const auto& [shard, request] : requests) {
    const NodeId node = likely_leaders_.try_emplace(shard, shards.at(shard).copies.front()).first->second;
    errands.push_back(make_errand(node, protocol::ShardPurpose{shard}, request));
    errands.back().kept = &to_leaders_[shard];
  }
  canvass(*hub_, errands, patience);
  std::map<ShardId, protocol::Reply> replies;
  for (auto errand = errands.begin(); const ShardId shard : std::views::keys(requests)) {
    const std::optional<Bytes>& answer = errand++->answer;
    protocol::Reply reply = answer ? from_bytes<protocol::Reply>(*answer) : protocol::NotLeader{};
    const auto* hint = std::get_if<protocol::NotLeader>(&reply);
    if (hint == nullptr) {
      replies.emplace(shard, std::move(reply));
      continue;
    }
    hub_->run([&] { to_leaders_.erase(shard); });
    NodeId& node = likely_leaders_[shard];
    std::vector<NodeId> copies = shards[shard].copies;
    std::ranges::copy(shards[shard].spares, std::back_inserter(copies));
    const std::size_t next = (std::ranges::find(copies, node) - copies.begin() + 1) % copies.size();
    node =
        hint->leader < hub_->run([&] { return hub_->topology().nodes.size(); }) ? hint->leader : copies[next];
  }
  return replies;
}

std::optional<protocol::Reply> Operator::ask_leader(ShardId shard, const protocol::Request& request,
                                                    Duration patience) {
  if (!call_ || call_->shard() != shard) call_ = std::make_unique<LeaderCall>(*hub_, shard);
  std::optional<protocol::Reply> reply = call_->ask(request, patience);
  if (!reply) call_.reset();
  return reply;
}

std::string Operator::federate_name(ShardId shard, std::uint32_t federate) {
  if (names_.empty()) {
    for (protocol::FederateEntry& entry : hub_->find_federates("*").federates) {
      names_[{entry.shard, entry.federate}] = std::move(entry.name);
    }
  }
  return names_[{shard, federate}];
}

/// One federate on its way out of quarantine.
struct Operator::Parole {
  enum class Stage : std::uint8_t { held, released, past_failure, judged };

  protocol::FederateEntry entry;
  Tag failed_at;
  Term term = 0;  // A leader that has been deposed may still tell of the old quarantine.
  Stage stage = Stage::held;
  std::optional<history::Quarantine> again;

  /// Returns whether that takes it a stage further.
  bool judge(const protocol::ShardStatus& status) {
    if (stage == Stage::judged || !status.serving || status.term < term) return false;
    term = status.term;
    const Stage before = stage;
    again = quarantine_of(status, entry.federate);
    if (stage == Stage::held) {
      if (!again) stage = Stage::released;
    } else if (again || stage == Stage::past_failure) {
      stage = Stage::judged;
    }
    return stage != before;
  }
};

std::size_t Operator::request_releases(const Survey& state, std::vector<Parole>& paroles) {
  std::vector<Errand> errands;
  std::map<ShardId, std::size_t> errand_of;
  for (const Parole& parole : paroles) {
    const ShardId shard = parole.entry.shard;
    const CopyState* leader = state.shards.at(shard).leader();
    if (parole.stage != Parole::Stage::held || leader == nullptr) continue;
    const auto [place, is_new] = errand_of.try_emplace(shard, errands.size());
    if (is_new) errands.push_back({.node = leader->node, .purpose = protocol::ShardPurpose{shard}});
    framing::append_frame(errands[place->second].frames,
                          protocol::Request{protocol::Release{parole.entry.federate}});
  }
  canvass(*hub_, errands, hub_->options().timeout);

  std::size_t moved = 0;
  for (const auto& [shard, place] : errand_of) {
    const auto status = answer_to<protocol::Reply, protocol::ShardStatus>(errands[place]);
    for (Parole& parole : paroles) {
      if (status && parole.entry.shard == shard && parole.stage == Parole::Stage::held)
        moved += parole.judge(*status) ? 1 : 0;
    }
  }
  return moved;
}

std::size_t Operator::look_for_progress(const Survey& state, std::vector<Parole>& paroles) {
  std::vector<Errand> errands;
  std::vector<Parole*> asked;
  for (Parole& parole : paroles) {
    const CopyState* leader = state.shards.at(parole.entry.shard).leader();
    if (parole.stage != Parole::Stage::released || leader == nullptr) continue;
    asked.push_back(&parole);
    errands.push_back(make_errand(leader->node, protocol::ShardPurpose{parole.entry.shard},
                                  protocol::Request{protocol::Explain{parole.entry.federate}}));
  }
  canvass(*hub_, errands, hub_->options().timeout);

  std::size_t moved = 0;
  for (std::size_t i = 0; i < errands.size(); ++i) {
    const auto told = answer_to<protocol::Reply, protocol::Explanation>(errands[i]);
    if (!told || (told->federate.event <= asked[i]->failed_at && told->federate.event != Tag::never()))
      continue;
    asked[i]->stage = Parole::Stage::past_failure;
    ++moved;
  }
  return moved;
}

std::vector<Operator::Released> Operator::release(const std::string& pattern) {
  return release(hub_->find_federates(pattern).federates);
}

std::vector<Operator::Released> Operator::release(const std::vector<protocol::FederateEntry>& named) {
  Survey state = survey();
  std::vector<Parole> paroles;
  for (const protocol::FederateEntry& entry : named) {
    const CopyState* leader = state.shards.at(entry.shard).leader();
    if (leader == nullptr) {
      throw Unavailable(
          fmt::format("{} is in shard {}, which has no leader within reach", entry.name, entry.shard));
    }
    if (const auto note = quarantine_of(*leader->status, entry.federate))
      paroles.push_back({entry, note->tag});
  }

  const auto is_open = [](const Parole& parole) { return parole.stage != Parole::Stage::judged; };
  for (Instant moved_at = steady_now(); std::ranges::any_of(paroles, is_open);) {
    if (steady_now() - moved_at > later_by(hub_->options().timeout, release_patience)) {
      const Parole& parole = *std::ranges::find_if(paroles, is_open);
      throw Unavailable(
          parole.stage == Parole::Stage::held
              ? fmt::format("the release of {} was not confirmed", parole.entry.name)
              : fmt::format("{0} is released, but was not seen to get past the tag at which it failed. "
                            "Ask `tagwarden why '{0}'`",
                            parole.entry.name));
    }
    std::size_t moved = look_for_progress(state, paroles);
    moved += request_releases(state, paroles);
    std::this_thread::sleep_for(release_trial);
    state = survey();
    for (Parole& parole : paroles) {
      if (const CopyState* leader = state.shards.at(parole.entry.shard).leader())
        moved += parole.judge(*leader->status) ? 1 : 0;
    }
    if (moved > 0) moved_at = steady_now();
  }

  std::vector<Released> released;
  released.reserve(paroles.size());
  for (Parole& parole : paroles) released.push_back({parole.entry.name, std::move(parole.again)});
  return released;
}

}  // namespace tw::client

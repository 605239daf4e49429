#include "client/known_names.hpp"

#include <fmt/core.h>

#include <set>

#include "base/ends.hpp"
#include "base/facts.hpp"
#include "client/canvass.hpp"
#include "model/stop_plan.hpp"

namespace tw::client {
namespace {

/// Throws ClientError if they contradict a name.
std::optional<std::string> find_name_unknown_to(const protocol::Ports& found, const Facts& own) {
  std::set<std::uint32_t> compared;
  std::optional<std::string> unknown;
  for (const protocol::PortEntry& port : found.ports) {
    if (port.schema >= found.facts.size()) throw ClientError("a node gave a malformed list of ports");
    if (!compared.insert(port.schema).second) continue;
    const std::vector<std::span<const Fact>> ends = by_port(found.facts[port.schema]);
    for (const std::span<const Fact> end : ends) {
      const std::vector<Disagreement> all = disagreements(end, own);
      if (all.empty()) continue;
      throw ClientError(fmt::format("{}{} is {}, but in this program it is {}. {}", port.name, all[0].subject,
                                    all[0].one, all[0].other,
                                    how_to_agree({"this program's message", own}, {end.front().port, end})));
    }
    if (const auto name = unknown ? std::nullopt : find_unknown_name(own, ends)) {
      unknown = fmt::format("{}{} is {} in this program, and has no name in the federation", port.name,
                            name->subject, name->one);
    }
  }
  return unknown;
}

}  // namespace

std::vector<protocol::Ports> ask_keepers_of_names(Hub& hub, const protocol::Question& question) {
  const std::vector<protocol::ShardEntry>& shards = hub.topology().shards;
  const protocol::ShardEntry keeper = hub.run([&] { return shards.at(decider_among(shards)); });
  std::vector<NodeId> nodes = keeper.copies;
  std::ranges::copy(keeper.spares, std::back_inserter(nodes));
  std::vector<Errand> errands;
  errands.reserve(nodes.size());
  for (const NodeId node : nodes)
    errands.push_back(make_errand(node, protocol::DirectoryPurpose{}, question));
  canvass(hub, errands, std::min<Duration>(hub.options().timeout, std::chrono::seconds{2}));
  std::vector<protocol::Ports> answers;
  for (const Errand& errand : errands) {
    if (!errand.answer) continue;
    auto answer = from_bytes<protocol::Answer>(*errand.answer);
    auto* ports = std::get_if<protocol::Ports>(&answer);
    if (ports != nullptr && ports->generation == hub.topology().generation)
      answers.push_back(std::move(*ports));
  }
  return answers;
}

void require_known_names(Hub& hub, const protocol::Question& question, const protocol::Ports& found,
                         const Facts& declared) {
  const Facts own = with_short_names(declared);
  const std::optional<std::string> unknown = find_name_unknown_to(found, own);
  if (!unknown) return;
  // Names are never taken back, so any node's yes is enough. But a node may not have heard of the latest.
  for (const Instant deadline = instant_in(hub.options().timeout); steady_now() < deadline;
       std::this_thread::sleep_for(std::chrono::milliseconds{100})) {
    std::optional<std::string> refusal;
    std::vector<protocol::Ports> answers = ask_keepers_of_names(hub, question);
    answers.push_back(hub.find_ports(question, nullptr, {}));
    for (const protocol::Ports& answer : answers) {
      std::optional<std::string> lacking = find_name_unknown_to(answer, own);
      if (!lacking) return;
      if (answer.has_all_names) refusal = std::move(lacking);
    }
    if (refusal) {
      throw ClientError(*refusal +
                        ". Apply code that has it first, or leave it out, or take a plain integer");
    }
  }
  throw Unavailable(*unknown + " so far: the shard that records new names is out of reach");
}

}  // namespace tw::client

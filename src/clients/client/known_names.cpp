#include "client/known_names.hpp"

#include <fmt/core.h>

#include <set>

#include "base/ends.hpp"
#include "base/facts.hpp"
#include "base/growth.hpp"
#include "client/canvass.hpp"
#include "client/leader_call.hpp"
#include "model/stop_plan.hpp"

namespace tw::client {
namespace {

constexpr const char* out_of_reach = "the shard that records new names is out of reach";
constexpr std::chrono::milliseconds between_questions{100};

/// Types match by their fields, not by their C++ names, so a client may declare its own.
std::optional<std::string> find_other_shape(const std::string& port, const Schema& actual,
                                            const Schema& expected) {
  if (are_versions(actual, expected)) return std::nullopt;
  const std::ptrdiff_t root = can_grow(actual) && can_grow(expected) ? 1 : 0;
  const auto [theirs, ours] = std::mismatch(actual.nodes.begin() + root, actual.nodes.end(),
                                            expected.nodes.begin() + root, expected.nodes.end());
  const std::string field = theirs != actual.nodes.end()   ? theirs->field
                            : ours != expected.nodes.end() ? ours->field
                                                           : "";
  return fmt::format("{} carries {}, which does not have the shape of this program's {}{}", port, actual.name,
                     expected.name,
                     field.empty() ? "" : fmt::format(" (they differ at the field \"{}\")", field));
}

struct Unknown {
  std::string what;
  std::string_view remedy;  // None if the port contradicts the program, which no later answer can mend.
  protocol::PortEntry port;
};

std::optional<Unknown> find_name_unknown_to(const protocol::Ports& found, const Schema& expected,
                                            const Facts& own) {
  std::set<std::uint32_t> compared;
  std::optional<Unknown> unknown;
  for (const protocol::PortEntry& port : found.ports) {
    if (port.schema >= std::min(found.schemas.size(), found.facts.size()))
      throw ClientError("a node gave a malformed list of ports");
    if (!compared.insert(port.schema).second) continue;
    const Schema& schema = found.schemas[port.schema];
    if (auto other = find_other_shape(port.name, schema, expected))
      return Unknown{*std::move(other), {}, port};
    if (!unknown && is_longer(expected, schema)) {
      unknown = {fmt::format("this program's {} has the field \"{}\", and {} does not", expected.name,
                             expected.nodes[schema.nodes.size()].field, port.name),
                 "Apply code that has it first, or leave it out", port};
    }
    const std::vector<std::span<const Fact>> ends = by_port(found.facts[port.schema]);
    for (const std::span<const Fact> end : ends) {
      const std::vector<Disagreement> all = disagreements(end, own);
      if (all.empty()) continue;
      return Unknown{
          fmt::format("{}{} is {}, but in this program it is {}. {}", port.name, all[0].subject, all[0].one,
                      all[0].other, how_to_agree({"this program's message", own}, {end.front().port, end})),
          {},
          port};
    }
    if (const auto name = unknown ? std::nullopt : find_unknown_name(own, ends)) {
      unknown = {fmt::format("{}{} is {} in this program, and has no name in the federation", port.name,
                             name->subject, name->one),
                 "Apply code that has it first, or leave it out, or take a plain integer", port};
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
  const auto is_answered_in_full = [&](const std::vector<NodeId>& /*silent*/) {
    return std::ranges::any_of(errands, [](const Errand& errand) {
      const auto answer = errand.answer ? from_bytes<protocol::Answer>(*errand.answer) : protocol::Answer{};
      const auto* ports = std::get_if<protocol::Ports>(&answer);
      return ports != nullptr && ports->has_all_names;
    });
  };
  canvass(hub, errands, std::min<Duration>(hub.options().timeout, std::chrono::seconds{2}), {},
          is_answered_in_full);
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

void refuse_type(Hub& hub, const protocol::PortEntry& port, const std::string& reason,
                 const std::string& holder) {
  const std::vector<protocol::ShardEntry>& shards = hub.topology().shards;
  if (port.shard < shards.size() && hub.run([&] { return shards[port.shard].has_ingress; }))
    LeaderCall{hub, port.shard}.ask(protocol::TellMisfit{port.federate, holder, reason},
                                    std::chrono::seconds{1});
  throw ClientError(reason);
}

std::optional<protocol::Ports> ask_for_all_names(Hub& hub, const protocol::Question& question) {
  for (protocol::Ports& answer : ask_keepers_of_names(hub, question)) {
    if (answer.has_all_names) return std::move(answer);
  }
  return std::nullopt;
}

protocol::Ports require_all_names(Hub& hub, const protocol::Question& question) {
  std::optional<protocol::Ports> answer = ask_for_all_names(hub, question);
  if (!answer) throw Unavailable(out_of_reach);
  return *std::move(answer);
}

protocol::Ports await_all_names(Hub& hub, const protocol::Question& question) {
  for (const Instant deadline = instant_in(hub.options().timeout);;
       std::this_thread::sleep_for(between_questions)) {
    std::optional<protocol::Ports> answer = hub.with_current([&](Hub& current) {
      std::optional<protocol::Ports> all = ask_for_all_names(current, question);
      if (all) return all;
      current.run([&] { current.report(out_of_reach); });
      current.find_ports(question, nullptr, {});  // This throws after a change.
      return all;
    });
    if (answer) return *std::move(answer);
    if (steady_now() > deadline) throw Unavailable(out_of_reach);
  }
}

protocol::Ports with_known_names(Hub& hub, const protocol::Question& question, protocol::Ports found,
                                 const Schema& expected, const Facts& declared, const std::string& holder) {
  const Facts own = with_short_names(declared);
  const std::optional<Unknown> unknown = find_name_unknown_to(found, expected, own);
  if (!unknown) return found;
  if (unknown->remedy.empty()) refuse_type(hub, unknown->port, unknown->what, holder);
  // Names are never taken back, so any node's yes is enough. But a node may not have heard of the latest.
  for (const Instant deadline = instant_in(hub.options().timeout); steady_now() < deadline;
       std::this_thread::sleep_for(between_questions)) {
    std::optional<Unknown> refusal;
    std::vector<protocol::Ports> answers = ask_keepers_of_names(hub, question);
    answers.push_back(hub.find_ports(question, nullptr, {}));
    for (protocol::Ports& answer : answers) {
      std::optional<Unknown> lacking = find_name_unknown_to(answer, expected, own);
      if (!lacking) return std::move(answer);
      if (lacking->remedy.empty()) refuse_type(hub, lacking->port, lacking->what, holder);
      if (answer.has_all_names) refusal = std::move(lacking);
    }
    if (refusal)
      refuse_type(hub, refusal->port, fmt::format("{}. {}", refusal->what, refusal->remedy), holder);
  }
  throw Unavailable(unknown->what + " so far: " + out_of_reach);
}

}  // namespace tw::client

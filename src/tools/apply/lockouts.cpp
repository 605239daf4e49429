#include "apply/lockouts.hpp"

#include <fmt/format.h>

#include "base/ends.hpp"
#include "base/growth.hpp"
#include "change/lineage.hpp"
#include "model/name_table.hpp"

namespace tw::apply {
namespace {

/// What clients are told of a type's output.
struct Told {
  Told(const NameTable& names, const abi::TypeInfo& type, const abi::PortInfo& port)
      : schema(longest_version(port.schema, about(names.of(type.name), port.name))),
        facts(names.for_clients(type.name, port.name)) {}

  [[nodiscard]] bool reads_like(const Told& later) const {
    for (const std::span<const Fact> old_end : by_port(facts)) {
      for (const std::span<const Fact> end : by_port(later.facts)) {
        if (!std::ranges::equal(old_end, end) && !disagreements(old_end, end).empty()) return false;
      }
    }
    return are_versions(schema, later.schema);
  }

  Schema schema;
  Facts facts;
};

struct Retyped {
  std::string name;  // As clients know it.
  std::string kind;  // The same for each member of its bank: "guard.brake".
  const FederateSpec* federate = nullptr;
  ShardId shard = 0;
  OutputSpec output;
  bool is_for_clients = false;  // They write it, or no federate reads it.
};

std::vector<Retyped> find_retyped(const Plan& old_plan, std::span<const TypeFacts> claims,
                                  const Plan& new_plan) {
  NameTable old_names{old_plan};
  old_names.add(claims);
  const NameTable new_names{new_plan};
  const change::Atlas before{old_plan};
  const change::Atlas after{new_plan};
  const change::Lineage lineage{before, after};
  std::set<std::pair<FederateId, std::uint16_t>> wired;
  for (FederateId id = 0; id < before.size(); ++id) {
    for (const audit::Source& source : before.sources(id)) wired.emplace(source.sender, source.output);
  }
  std::map<std::pair<const abi::PortInfo*, const abi::PortInfo*>, bool> alike;
  std::vector<Retyped> all;
  for (FederateId was = 0; was < before.size(); ++was) {
    const FederateId is = lineage.successor(was);
    const abi::TypeInfo& type = before.type(was);
    for (std::size_t output = 0; is != none && output < type.outputs.size(); ++output) {
      const abi::PortInfo& old_port = type.outputs[output];
      const std::uint32_t position = change::position_named(after.type(is).outputs, old_port.name);
      if (position == none) continue;
      const abi::PortInfo& port = after.type(is).outputs[position];
      const auto [verdict, is_new] = alike.try_emplace({&old_port, &port});
      if (is_new)
        verdict->second = Told{old_names, type, old_port}.reads_like({new_names, after.type(is), port});
      if (verdict->second) continue;
      const FederateSpec& spec = before.federate(was);
      const bool is_ingress = type.kind == abi::Kind::ingress;
      const std::string suffix = is_ingress ? "" : '.' + old_port.name;
      all.push_back({spec.name + suffix, spec.name.substr(0, spec.name.find('[')) + suffix, &spec,
                     before.shard(was).id, spec.outputs[output],
                     is_ingress || !wired.contains({was, output})});
    }
  }
  return all;
}

std::string listed(const std::set<std::string>& names) {
  constexpr std::ptrdiff_t most = 20;
  const std::ptrdiff_t shown = std::min(most, std::ssize(names));
  return fmt::format("{}{}", fmt::join(names.begin(), std::next(names.begin(), shown), ", "),
                     shown < std::ssize(names) ? fmt::format(" and {} more", names.size() - shown) : "");
}

}  // namespace

std::vector<std::string> find_lockouts(const Plan& before, std::span<const TypeFacts> claims,
                                       const Plan& after, client::Operator& federation) {
  const std::vector<Retyped> retyped = find_retyped(before, claims, after);
  if (retyped.empty()) return {};
  std::map<ShardId, std::vector<std::uint32_t>> channels;
  std::map<std::string, const Retyped*> by_name;
  for (const Retyped& port : retyped) {
    by_name[port.name] = &port;
    for (std::uint32_t slot = 0; slot < port.output.width; ++slot) {
      channels[port.shard].push_back(port.output.first_channel + slot);
      by_name[before.shards[port.shard].channel_name(port.output.first_channel + slot)] = &port;
    }
  }
  const client::Operator::Posts posts = federation.fleet(channels);
  std::map<std::string, std::map<std::string, std::set<std::string>>> users;  // By kind and state.
  for (const protocol::Reader& reader : posts.readers)
    users[by_name.at(reader.output)->kind]["connected"].insert(reader.name.empty() ? "a subscriber"
                                                                                   : reader.name);
  std::map<std::string, std::set<std::string>> kinds_by_pool;
  for (const Retyped& port : retyped) {
    if (port.federate->is_in_pool() && (port.is_for_clients || users.contains(port.kind)))
      kinds_by_pool[port.federate->seat.value().pool].insert(port.kind);
  }
  for (const protocol::Post& post : posts.all) {
    // The edit may be what lets a refused one in.
    if (post.state == protocol::Attendance::forced_off || post.state == protocol::Attendance::refused)
      continue;
    for (const std::string& kind : kinds_by_pool[post.pool])
      users[kind][name_of(post.state)].insert(post.vehicle);
    if (post.pool.empty() && by_name.contains(post.name))
      users[by_name.at(post.name)->kind][name_of(post.state)].insert(post.vehicle);
  }
  std::vector<std::string> lines;
  for (const auto& [kind, by_state] : users) {
    std::vector<std::string> groups;
    for (const auto& [state, names] : by_state)
      groups.push_back(fmt::format("{} ({})", listed(names), state));
    lines.push_back(fmt::format("{} gets another type, which locks out {}", kind, fmt::join(groups, "; ")));
  }
  if (!posts.unanswered.empty())
    lines.push_back(fmt::format("a port gets another type, and shard {} does not say whom that locks out",
                                posts.unanswered.front()));
  return lines;
}

}  // namespace tw::apply

#include "model/name_table.hpp"

#include <fmt/core.h>

#include "base/ends.hpp"
#include "base/growth.hpp"

namespace tw {
namespace {

Facts without_state(const Facts& facts) {
  return {facts.begin() + std::ssize(about_state(facts)), facts.end()};
}

/// For each of the shard's channels, the shard that writes it and its number there.
std::vector<std::pair<ShardId, Channel>> origins_of_channels(const Plan& plan, const ShardSpec& shard) {
  std::vector<std::pair<ShardId, Channel>> origins;
  for (Channel channel = 0, own = shard.own_channels(); channel < own; ++channel)
    origins.emplace_back(shard.id, channel);
  for (const InboundLinkSpec& inbound : shard.inbound) {
    const auto link = std::ranges::find(plan.shards[inbound.from].outbound, shard.id, &OutboundLinkSpec::to);
    for (const Channel channel : link->channels) origins.emplace_back(inbound.from, channel);
  }
  return origins;
}

}  // namespace

NameTable::NameTable(const Plan& plan) {
  std::map<std::pair<ShardId, Channel>, std::set<End>> readers;
  for (const ShardSpec& shard : plan.shards) {
    for (std::uint32_t type = 0; type < shard.types.size(); ++type) {
      if (!facts_.contains(shard.types[type].name))
        facts_[shard.types[type].name] =
            with_field_facts(without_state(shard.planned_facts(type)), shard.types[type]);
    }
    const auto origins = origins_of_channels(plan, shard);
    for (const FederateSpec& federate : shard.federates) {
      const abi::TypeInfo& type = shard.types[federate.type];
      for (const InputSpec& input : federate.inputs)
        readers[origins.at(input.channel)].insert({type.name, type.inputs[input.port].name});
    }
  }
  for (const ShardSpec& shard : plan.shards) {
    for (const FederateSpec& federate : shard.federates) {
      const abi::TypeInfo& type = shard.types[federate.type];
      for (std::size_t port = 0; port < federate.outputs.size(); ++port) {
        const OutputSpec& output = federate.outputs[port];
        const End sender{type.name, type.outputs[port].name};
        for (std::uint32_t slot = 0; slot < output.width; ++slot) {
          const auto found = readers.find({shard.id, output.first_channel + slot});
          if (found != readers.end()) connect(sender, found->second);
        }
      }
    }
  }
}

void NameTable::connect(const End& sender, const std::set<End>& readers) {
  std::set<End> ends{sender};
  // Clients have one type for all of a bank's ports.
  std::set<End>& others = sender.type.starts_with("ingress ") ? readers_[sender] : ends;
  for (const End& reader : readers) {
    if (others.contains(reader)) continue;
    join(sender, reader);
    for (const End& other : others) pairs_.emplace(reader, other);
    others.insert(reader);
  }
}

void NameTable::join(const End& one, const End& other) {
  const auto group_of = [this](const End& end) {
    auto& group = connected_[end];
    return group ? group : group = std::make_shared<std::vector<End>>(1, end);
  };
  auto larger = group_of(one);
  auto smaller = group_of(other);
  if (larger == smaller) return;
  if (larger->size() < smaller->size()) std::swap(larger, smaller);
  for (const End& end : *smaller) connected_[larger->emplace_back(end)] = larger;
}

std::vector<TypeFacts> NameTable::with_shared_fields(std::span<const TypeFacts> code) const {
  std::map<std::string, Facts> by_type;
  std::set<std::pair<const std::vector<End>*, std::string_view>> shared;
  for (const auto& [type, facts] : code)
    by_type[type] = with_other_subjects(by_type[type], without_state(facts));
  for (const auto& [type, facts] : code) {
    for (const Fact& fact : facts) {
      const auto group = is_of_a_field(fact) ? connected_.find({type, fact.port}) : connected_.end();
      if (group == connected_.end() || !shared.emplace(group->second.get(), fact.subject).second) continue;
      for (const End& end : *group->second)
        by_type[end.type] = with_other_subjects(by_type[end.type], {{end.port, fact.subject, fact.sense}});
    }
  }
  std::vector<TypeFacts> all;
  all.reserve(by_type.size());
  for (auto& [type, facts] : by_type) all.push_back({type, std::move(facts)});
  return all;
}

const Facts& NameTable::of(const std::string& type) const {
  static const Facts unknown;
  const auto found = facts_.find(type);
  return found == facts_.end() ? unknown : found->second;
}

void NameTable::add(std::span<const TypeFacts> claims) {
  for (const auto& [type, facts] : with_shared_fields(claims))
    facts_[type] = with_other_subjects(of(type), facts);
}

std::vector<TypeFacts> NameTable::lacking(std::span<const TypeFacts> code) const {
  std::vector<TypeFacts> all;
  for (const auto& [type, facts] : with_shared_fields(code)) {
    if (Facts more = beyond(of(type), facts); !more.empty()) all.push_back({type, std::move(more)});
  }
  return all;
}

std::vector<std::pair<std::string, std::string>> NameTable::conflicts() const {
  std::vector<std::pair<std::string, std::string>> all;
  for (const auto& [first, second] : pairs_) {
    const NamedEnd one{first.name(), about(of(first.type), first.port)};
    const NamedEnd other{second.name(), about(of(second.type), second.port)};
    const std::vector<Disagreement> found = disagreements(one.facts, other.facts);
    const std::string remedy = found.empty() ? "" : how_to_agree(one, other);
    for (const Disagreement& each : found) {
      all.emplace_back(fmt::format("{}{} is {}, but for {} it is {}", one.name, each.subject, each.one,
                                   other.name, each.other),
                       remedy);
    }
  }
  return all;
}

std::vector<std::string> NameTable::objections(std::span<const TypeFacts> code) const {
  std::vector<std::string> all;
  for (const auto& [type, facts] : code) {
    if (const auto found = contradiction_in_ports(of(type), facts))
      all.push_back(fmt::format("type changed: {} ({})", type, *found));
  }
  if (!all.empty() || lacking(code).empty()) return all;
  NameTable grown = *this;
  grown.tolerate({});
  grown.add(code);
  std::set<std::string> remedies;
  for (const auto& [conflict, remedy] : grown.conflicts()) {
    if (grown.tolerated_.contains(conflict)) continue;
    all.push_back(remedies.insert(remedy).second ? fmt::format("{}. {}", conflict, remedy) : conflict);
  }
  return all;
}

std::vector<TypeFacts> NameTable::add_fitting(std::span<const TypeFacts> code) {
  std::vector<TypeFacts> added;
  for (const auto& [type, facts] : code) {
    for (const std::span<const Fact> port : by_port(facts)) {
      const std::vector<TypeFacts> names{{type, {port.begin(), port.end()}}};
      if (!objections(names).empty()) continue;
      std::ranges::move(lacking(names), std::back_inserter(added));
      add(names);
    }
  }
  return added;
}

void NameTable::tolerate(std::span<const TypeFacts> accepted) {
  NameTable then = *this;
  then.add(accepted);
  for (const auto& [conflict, remedy] : then.conflicts()) tolerated_.insert(conflict);
}

Facts NameTable::for_clients(const std::string& type, const std::string& output) const {
  const End sender{type, output};
  const auto readers = readers_.find(sender);
  Facts all;
  for (const End& end : readers == readers_.end() ? std::set{sender} : readers->second) {
    for (const Fact& fact : about(of(end.type), end.port))
      all.push_back({end.name(), fact.subject, fact.sense});
  }
  return all;
}

Schema longest_version(const ShardSpec& shard, std::uint32_t type, const abi::PortInfo& port,
                       std::span<const TypeFacts> claims) {
  const std::span<const Fact> planned = about(shard.planned_facts(type), port.name);
  Facts facts{planned.begin(), planned.end()};
  for (const TypeFacts& claim : claims) {
    if (claim.type == shard.types[type].name)
      std::ranges::copy(about(claim.facts, port.name), std::back_inserter(facts));
  }
  return longest_version(port.schema, facts);
}

}  // namespace tw

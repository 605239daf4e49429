#include "base/facts.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tw {

const Facts& facts_of(const abi::Type& type) {
  static const Facts unknown;
  const auto* source = dynamic_cast<const FactSource*>(&type);
  return source == nullptr ? unknown : source->facts();
}

const Facts& facts_of(std::span<const TypeFacts> all, std::string_view type) {
  static const Facts unknown;
  const auto found = std::ranges::find(all, type, &TypeFacts::type);
  return found == all.end() ? unknown : found->facts;
}

std::span<const Fact> about(const Facts& facts, std::string_view port) {
  return std::ranges::equal_range(facts, port, std::less{}, &Fact::port);
}

std::vector<std::span<const Fact>> by_port(const Facts& facts) {
  std::vector<std::span<const Fact>> ports;
  for (std::span<const Fact> rest = facts; !rest.empty(); rest = rest.subspan(ports.back().size())) {
    const auto is_other = [&](const Fact& fact) { return fact.port != rest.front().port; };
    ports.emplace_back(rest.begin(), std::ranges::find_if(rest, is_other));
  }
  return ports;
}

std::optional<std::string> contradiction(std::span<const Fact> before, std::span<const Fact> after) {
  for (const Fact& old : before) {
    const auto now = std::ranges::lower_bound(after, old.subject, {}, &Fact::subject);
    if (now == after.end() || now->subject != old.subject || now->sense == old.sense) continue;
    return fmt::format("{}{} was {}, and is now {}", old.port.empty() ? "State" : old.port, old.subject,
                       old.sense, now->sense);
  }
  return std::nullopt;
}

std::optional<std::string> contradiction_in_ports(const Facts& before, const Facts& after) {
  for (const std::span<const Fact> port : by_port(before)) {
    if (port.front().port.empty()) continue;
    if (auto found = contradiction(port, about(after, port.front().port))) return found;
  }
  return std::nullopt;
}

Facts with_other_subjects(const Facts& known, const Facts& more) {
  const auto topic = [](const Fact& fact) { return std::tie(fact.port, fact.subject); };
  Facts all;
  std::ranges::set_union(known, more, std::back_inserter(all), {}, topic, topic);
  return all;
}

Facts beyond(const Facts& known, const Facts& facts) {
  const auto topic = [](const Fact& fact) { return std::tie(fact.port, fact.subject); };
  Facts gained;
  std::ranges::set_difference(facts, known, std::back_inserter(gained), {}, topic, topic);
  return gained;
}

}  // namespace tw

#include "simulate/names.hpp"

#include "base/error.hpp"

namespace tw::simulate {

Names::Type::Type(Schema messages, Facts of_ends)
    : schema(std::move(messages)), facts(std::move(of_ends)), enumerators(facts, [this] { return facts; }) {}

template <class Answer>
Answer Names::ask(const protocol::Question& question) {
  protocol::Answer answer = directory_.answer(question);
  if (const auto* unknown = std::get_if<protocol::Unknown>(&answer)) throw Error("{}", unknown->reason);
  return std::get<Answer>(std::move(answer));
}

std::vector<Names::Port> Names::ports(const std::vector<std::string>& patterns) {
  const auto found = ask<protocol::Ports>(protocol::FindPorts{patterns});
  const std::size_t first_type = types_.size();
  for (std::size_t type = 0; type < found.schemas.size(); ++type)
    types_.emplace_back(found.schemas[type], found.facts[type]);
  std::vector<Port> all;
  all.reserve(found.ports.size());
  for (const protocol::PortEntry& port : found.ports)
    all.push_back({port, &types_[first_type + port.schema]});
  return all;
}

Names::Port Names::port(const std::string& name) {
  const std::vector<Port> found = ports({name});
  if (found.size() == 1) return found.front();
  throw Error("{} names {} ports; name one, such as {}", name, found.size(), found.front().name);
}

std::vector<protocol::FederateEntry> Names::federates(const std::string& pattern) {
  return ask<protocol::Federates>(protocol::FindFederates{pattern}).federates;
}

}  // namespace tw::simulate

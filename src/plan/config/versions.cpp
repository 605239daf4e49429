#include "config/versions.hpp"

#include "base/error.hpp"
#include "base/growth.hpp"

namespace tw::config {

Versions::Port& Versions::add(const std::string& type, const abi::PortInfo& port) {
  return ports_.try_emplace({type, port.name}, Port{type + '.' + port.name, port.schema}).first->second;
}

Versions::Port& Versions::longest_beside(Port& port) {
  Port* longest = &port;
  while (longest->longer != nullptr) longest = longest->longer;
  return *longest;
}

void Versions::connect(const std::string& sender, const abi::PortInfo& output, const std::string& reader,
                       const abi::PortInfo& input) {
  if (!can_grow(output.schema)) return;
  Port* one = &longest_beside(add(sender, output));
  Port* other = &longest_beside(add(reader, input));
  if (one == other) return;
  if (!are_versions(one->schema, other->schema)) {
    throw Error("this connects {} with {}, and their types {} end in different fields", one->name,
                other->name, input.schema.name);
  }
  if (is_longer(other->schema, one->schema)) std::swap(one, other);
  other->longer = one;
}

void Versions::add_facts(std::map<std::string, Facts>& facts) {
  for (auto& [names, port] : ports_) {
    Facts& of_type = facts[names.first];
    of_type = with_other_subjects(of_type, field_facts(longest_beside(port).schema, names.second));
  }
}

}  // namespace tw::config

#include "config/ports.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "config/suggest.hpp"

namespace tw::config {

std::uint16_t find_port(const abi::TypeInfo& type, Side side, const std::optional<std::string>& name) {
  const bool input = side == Side::input;
  const auto& ports = input ? type.inputs : type.outputs;
  const auto& others = input ? type.outputs : type.inputs;
  const std::string_view noun = input ? "input" : "output";
  if (!name) {
    if (ports.size() == 1) return 0;
    if (ports.empty()) throw Error("{} has no {}s", type.name, noun);
    throw Error("name one of the {}s of {}: {}", noun, type.name, fmt::join(names_of(ports), ", "));
  }
  const auto found = std::ranges::find(ports, *name, &abi::PortInfo::name);
  if (found != ports.end()) return static_cast<std::uint16_t>(found - ports.begin());
  if (std::ranges::find(others, *name, &abi::PortInfo::name) != others.end()) {
    throw Error("\"{}\" is an {} of {}, not an {}", *name, input ? "output" : "input", type.name, noun);
  }
  throw Error("{} has no {} \"{}\"{}", type.name, noun, *name, suggest(*name, names_of(ports)));
}

}  // namespace tw::config

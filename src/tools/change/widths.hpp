#pragma once

// A state that was sized by a port's width must follow that width when a change alters it.

#include <optional>
#include <string>

#include "change/atlas.hpp"
#include "order/state.hpp"

namespace tw::change {

/// The widths of one federate's ports, before and after a change. Ports are those of the new type.
class Widths {
 public:
  Widths(const Atlas& before, FederateId was, const Atlas& after, FederateId is);

  /// Why `type` cannot keep a state from before. A module need not say whether it reads a width, since its
  /// initial states at the two widths show that.
  [[nodiscard]] std::optional<std::string> objection(order::State& state, std::uint32_t federate,
                                                     const abi::Type& type) const;
  /// Calls the instance's `follow_widths`, if it has that and a width has changed. Returns whether it did.
  bool follow(abi::Instance& instance) const;

 private:
  struct Ports {
    std::vector<std::uint32_t> inputs;
    std::vector<std::uint32_t> outputs;
  };

  [[nodiscard]] abi::Identity identity(const Ports& ports) const {
    return {spec_.name, spec_.index, spec_.params, ports.inputs, ports.outputs};
  }

  const FederateSpec& spec_;
  Ports before_;
  Ports after_;
  std::string differences_;  // In words. Empty if there are none.
};

}  // namespace tw::change

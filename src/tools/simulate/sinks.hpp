#pragma once

#include "simulate/simulation.hpp"

namespace tw::simulate {

/// The sinks that a user has asked to have opened. Calls throw Error.
class Sinks {
 public:
  Sinks(const Simulation& simulation, const abi::Catalog& catalog)
      : simulation_(simulation), catalog_(catalog) {}

  void open(std::uint32_t federate);
  /// Does nothing unless its sink is open.
  void deliver(const history::Effect& effect);

 private:
  void call(std::uint32_t federate, const std::function<void()>& code) const;

  const Simulation& simulation_;
  const abi::Catalog& catalog_;
  std::map<std::uint32_t, std::unique_ptr<abi::Instance>> open_;
};

}  // namespace tw::simulate

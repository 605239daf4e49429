#pragma once

// The program's side of tagwarden/simulation.hpp and of Python's tagwarden.testing.
//
// A request is one JSON value: an input line, which arrives now, or an object with "run_to", "outputs" or
// "state". C++ adds "typed", which is a `testing::detail::Typed` in hexadecimal, and is then given values in
// hexadecimal too. The answer is some lines, in which a tag is its time and its microstep.

#include "simulate/feeder.hpp"

namespace tw::testing::detail {
struct Typed;
}

namespace tw::simulate {

class Dialogue {
 public:
  /// It keeps the messages of those outputs until they are asked for, or of all if none is given.
  Dialogue(Simulation& simulation, const std::vector<std::string>& outputs);

  /// Throws Error.
  std::vector<std::string> answer(nlohmann::json request);

 private:
  using Typed = testing::detail::Typed;

  const Names::Port& port_named(const std::string& name, const Typed* typed);
  std::vector<std::string> take_input(Arrival arrival, const Typed* typed);
  std::vector<std::string> run_to(Time time);
  std::vector<std::string> outputs_of(const std::string& name, const Typed* typed);
  std::string state_of(const std::string& name, const Typed* typed);

  Simulation& simulation_;
  Names names_{simulation_.plan()};
  Feeder feeder_{simulation_, names_};
  std::map<std::string, Names::Port> ports_;
  std::vector<std::vector<std::pair<Tag, Bytes>>> unread_;  // By channel.
};

}  // namespace tw::simulate

#pragma once

// What a change does, for a person or a program to read before it is made.

#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "base/text.hpp"
#include "change/atlas.hpp"

namespace tw::change {

struct Edit {
  std::string kind;  // Such as "federate added".
  std::string name;
  std::string detail;
};

enum class Saved : std::uint8_t { state, messages };

/// Something saved that has no place after the change.
struct Loss {
  Saved what = Saved::state;
  std::string name;            // The federate or the durable subscriber that had it.
  std::uint64_t messages = 0;  // Zero if their number is not known.
  std::string reason;
  bool allowed = false;
};

/// What is kept.
struct Kept {
  std::uint64_t states = 0;
  std::uint64_t migrated = 0;
  std::uint64_t queued_messages = 0;
  std::uint64_t actions = 0;
  std::uint64_t subscriber_messages = 0;
  std::uint64_t sink_messages = 0;
  std::uint64_t sessions = 0;
  std::uint64_t quarantined = 0;
  std::vector<std::string> earlier_bindings;  // Altered federates that may get work from before the stop.
};

struct Review {
  Tag stop;
  std::uint32_t generation = 0;  // After the change.
  std::vector<Edit> edits;
  std::vector<Loss> losses;
  std::vector<std::string> unclean;    // How the federation fell short of a stop.
  std::vector<std::string> obstacles;  // Whatever else forbids the change.
  Kept kept;
  bool made = false;
  bool restores = false;  // A backup, whose tag is the stop.
  bool running = false;   // A dry run found the nodes at work, so there is no stop.
  /// Then: the ports, as they were, for which it will be refused unless they get past the stop.
  std::set<FederateId> needed_ports;

  [[nodiscard]] bool refused() const;
  /// Each reason for that.
  [[nodiscard]] std::vector<std::string> refusals() const;
  [[nodiscard]] std::vector<std::string> allowed_losses() const;
};

/// Long lists are cut short in the text, and whole in the JSON.
using tw::to_text;
std::string to_text(const Review& review);
nlohmann::ordered_json to_json(const Review& review);

}  // namespace tw::change

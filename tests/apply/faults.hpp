#pragma once

// Random faults in the middle of an `apply`.

#include "apply/simulated.hpp"

namespace tw::terminal {

/// One fault at a time, or a power cut for all.
inline void strike(Terminal& terminal) {
  const auto below = [&](std::uint64_t limit) { return terminal.timeline.below(limit); };
  terminal.heal();
  terminal.lost_kind.reset();
  for (NodeId node = 0; node < Terminal::nodes; ++node) {
    if (!terminal.host(node).running()) terminal.start(node);
    if (terminal.host(node).paused()) terminal.host(node).resume();
  }
  const auto node = static_cast<NodeId>(below(2) == 0 ? terminal.leader_of(terminal.decider()).value_or(0)
                                                      : below(Terminal::nodes));
  switch (below(9)) {
    case 0:
      return terminal.kill(node);
    case 1:
      return terminal.lose_power(node);
    case 2:
      return terminal.isolate(node);
    case 3:
      return terminal.host(node).pause();
    case 4:
      terminal.lost_kind = shard::Envelope::Kind::settings_answer;
      return;
    case 5:
      for (NodeId each = 0; each < Terminal::nodes; ++each) terminal.lose_power(each);
      return terminal.start_all();
    case 6:
      return terminal.set_lag(fmt::format("account[{}]", below(3)), below(3'000) * 1ms);
    default:
      return terminal.run_for(below(700) * 1ms);
  }
}

inline void begin_faults(Terminal& terminal) {
  terminal.before_asking = [&terminal](const protocol::Request& request) {
    const bool only_waits = std::holds_alternative<protocol::GetSettings>(request);
    if (terminal.timeline.below(only_waits ? 25 : 5) == 0) strike(terminal);
    if (terminal.timeline.below(only_waits ? 100 : 15) == 0) throw ApplyDied{};
  };
  terminal.loses_reply = [&terminal] { return terminal.timeline.below(10) == 0; };
}

inline void end_faults(Terminal& terminal) {
  terminal.before_asking = {};
  terminal.loses_reply = {};
  terminal.heal();
  terminal.lost_kind.reset();
  for (NodeId node = 0; node < Terminal::nodes; ++node) {
    if (!terminal.host(node).running()) terminal.start(node);
    if (terminal.host(node).paused()) terminal.host(node).resume();
  }
  for (int account = 0; account < 3; ++account) terminal.set_lag(fmt::format("account[{}]", account), {});
  terminal.run_for(10s);
  terminal.run_until(std::max(terminal.now(), terminal.edition().value().last_common_tag));
}

inline std::uint64_t from_environment(const char* name, std::uint64_t usual) {
  const char* given = std::getenv(name);
  return given == nullptr ? usual : std::stoull(given);
}

}  // namespace tw::terminal

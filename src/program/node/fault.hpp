#pragma once

// Faults to rehearse. docs/running.md gives their syntax.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/plan.hpp"
#include "os/system_clock.hpp"

namespace tw::node {

inline constexpr Duration starve_period = std::chrono::milliseconds{20};

/// Which of a node's frames to and from other nodes are dropped.
struct Cut {
  bool outgoing = false;
  bool incoming = false;
  friend bool operator==(Cut, Cut) = default;
};

struct Fault {
  enum class Kind : std::uint8_t {
    pause,
    starve,
    kill,
    wipe,
    mute,
    deaf,
    cut,
    delay,
    loss,
    skew,
    drift,
    sync,
    lag
  };

  Kind kind = Kind::pause;
  Time from{};
  Time until = forever;
  NodeId node = none;  // `none` is every node.
  Duration amount{};   // Of a delay, skew, sync or lag, or of each `starve_period` that is taken away.
  double loss = 0;     // From 0 to 1.
  double drift = 0;    // The share by which the clocks run fast.
  std::vector<Placement> late;  // The federates of a lag.

  [[nodiscard]] bool hits(NodeId other) const { return node == none || node == other; }
  [[nodiscard]] bool takes_out(NodeId other) const { return hits(other) && kind <= Kind::cut; }
  [[nodiscard]] bool active_at(Time time) const { return from <= time && time < until; }
  /// It is done to the process from outside, and not by the node to itself.
  [[nodiscard]] bool by_signal() const { return kind <= Kind::wipe; }
};

/// Reads "at=5s,node=1,pause=300ms", whose time counts from `start`. Throws Error.
Fault parse_fault(std::string_view spec, Time start, const Plan& plan);

/// What the faults add up to on one node at one time.
struct Conditions {
  Cut cut;
  Duration delay{};
  double loss = 0;
  os::Skew skew;
  Duration sync{};
  Time until = forever;  // When the next fault starts or ends.
};

Conditions conditions_at(std::span<const Fault> faults, NodeId node, Time time);

}  // namespace tw::node

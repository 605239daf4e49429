#pragma once

// What a run did, in the federation's own terms. An `input` is a position among a federate's connections, in
// source order.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "model/federation.hpp"

namespace tw::sequential {

/// One phase of one tag, as the federate saw it.
struct Turn {
  struct Input {
    std::uint16_t port = 0;
    std::uint32_t slot = 0;
    bool timed_out = false;
    Bytes payload;
  };
  struct Action {
    std::uint16_t action = 0;
    Bytes payload;
  };

  Tag tag;
  bool second_phase = false;
  abi::Triggers fired;
  Duration maxwait{};
  std::vector<Input> inputs;
  std::vector<Action> actions;
};

/// All that is in the turn, so equal texts mean equal turns.
std::string to_text(const Turn& turn);

using InputAt = std::pair<std::uint32_t, Tag>;  // An input, and a tag with the connection's delay.

/// An action that a tardy handler scheduled.
struct Stamp {
  std::size_t turns_before = 0;
  Tag tag;
  Turn::Action action;
};

/// All that the contract leaves to timing, for one federate. Given these, a run has only one right outcome.
struct Choices {
  std::map<Tag, Bytes> published;  // If it is an ingress port.
  std::set<InputAt> timed_out;     // At the tags of its turns.
  std::set<InputAt> tardy;
  std::vector<Stamp> stamps;
};

/// Something that happened in a shard: when by its clock, and in what order.
struct Moment {
  Time time{};
  std::uint64_t order = 0;
};

/// What was seen of one federate in the engine.
struct Observed {
  struct Step {
    Moment moment;
    Time back_since{};  // The end of its shard's last pause or restart.
    bool overrun_recorded = false;
    Duration shift{};  // Of its maxwait.
  };
  struct Timeout {
    Moment moment;
    Duration maxwait{};  // In force then.
    std::uint32_t input = 0;
    Tag event;
    Tag from;
    Tag until;
  };
  struct Tardy {
    Moment moment;
    InputAt message;
    Tag delivered;
  };
  struct HandlerCall {
    Turn::Input message;
    Tag intended;
    Tag delivered;
    std::vector<Turn::Action> scheduled;
  };

  std::vector<Turn> turns;
  std::vector<Step> steps;  // One for each turn.
  std::map<InputAt, Moment> arrivals;
  std::vector<Timeout> timeouts;
  std::vector<Tardy> tardies;
  std::set<InputAt> left_waiting;  // Tardy too, but kept for after the stop.
  std::vector<HandlerCall> handler_calls;
  std::vector<Stamp> stamps;
  std::map<Tag, Bytes> published;
};

using Trace = std::vector<Observed>;  // By FederateId.

}  // namespace tw::sequential

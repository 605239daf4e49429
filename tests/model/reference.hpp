#pragma once

// The meaning of a federation, as plainly as it can be run: one queue of tags for all federates, and no
// clock, shard, frontier or wait. It shares no logic with the planner or the ordering core.

#include "model/trace.hpp"

namespace tw::sequential {

/// One of a federate's connections.
struct Source {
  Connection wire;
  std::uint32_t slot = 0;
  bool reply = false;
};

/// In source order: by sender, then as in the file.
std::vector<Source> sources_of(const Federation& federation, FederateId id);

struct Expected {
  std::vector<Turn> turns;
  std::map<InputAt, Bytes> sent_to_it;  // On time or not.
  Tag last_tick = Tag::never();         // Where it ended its stream.
};

/// Runs every tag through `last`. The arguments and the result are by FederateId.
std::vector<Expected> run_reference(const Federation& federation, const abi::Catalog& catalog,
                                    const std::vector<Choices>& choices, Tag last);

}  // namespace tw::sequential

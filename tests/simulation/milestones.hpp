#pragma once

#include <map>

#include "model/triggers.hpp"
#include "simulation/chronicle.hpp"

namespace tw::simulation {

/// The steps that a channel cannot get past until they have run: those that write it, and the ticks that
/// might. So a message or a frontier beyond one gives that step's outcome away.
class Milestones {
 public:
  Milestones(const ShardSpec& shard, const History& history);

  /// When the leader of that term could first tell all that the channel carries before `tag`.
  [[nodiscard]] Time may_pass_at(Term term, Channel channel, Tag tag) const;

 private:
  struct Milestone {
    Tag tag;
    Time may_leave_at{};
    bool writes = false;
  };

  void add(const ShardSpec& shard, const Written& written);

  std::vector<std::vector<OutputTriggers>> triggers_;  // By type.
  Time no_ticks_missing_from_ = Time::min();
  std::map<std::pair<Term, Channel>, std::vector<Milestone>> milestones_;
};

}  // namespace tw::simulation

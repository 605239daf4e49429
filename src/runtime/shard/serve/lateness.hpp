#pragma once

#include "protocol/standing.hpp"
#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Follows a leader's committed records, to tell which steps went without an input, and whose seats were
/// late.
class Lateness {
 public:
  explicit Lateness(const order::State& state)
      : state_(state),
        decisions_(state.members.size()),
        blind_(state.members.size()),
        noted_tenures_(state.members.size(), Tag::never()) {}

  void count(const history::Step& step) {
    decisions_[step.federate].made += step.second_phase ? 0 : 1;
    if (step.tag <= blind_through_) count_if_uninformed(step);
  }
  void count(const history::Timeout& timeout);
  void count(const history::Tardy& tardy) { involve(tardy.federate, tardy.input, tardy.intended); }

  /// By federate, since this leader took over.
  [[nodiscard]] std::span<const protocol::Decisions> decisions() const { return decisions_; }
  /// Each tenure comes once, so that the incident log need not keep them all.
  std::vector<history::Involved> take_involved() { return std::exchange(involved_, {}); }

 private:
  struct Blindness {
    Tag through{Time::min()};  // The latest event for which an input was timed out.
    Tag counted = Tag::never();
  };

  void count_if_uninformed(const history::Step& step);
  void involve(std::uint32_t reader, std::uint32_t input, Tag tag);

  const order::State& state_;
  std::vector<protocol::Decisions> decisions_;
  std::vector<Blindness> blind_;
  Tag blind_through_{Time::min()};  // Of any federate.
  std::vector<Tag> noted_tenures_;  // Their first tags.
  std::vector<history::Involved> involved_;
};

}  // namespace tw::shard

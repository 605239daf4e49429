#include "mqtt/jumps.hpp"

#include "history/sequences.hpp"

namespace tw::mqtt {

void Jumps::inherit(PortHandle port, const std::vector<history::Sequence>& jumped) {
  for (const history::Sequence& sequence : jumped) known_[{port, sequence.topic}] = {sequence, true};
}

void Jumps::note_coming(PortHandle port, protocol::Numbered numbered, const std::string& topic) {
  const auto found = known_.find({port, numbered.topic});
  if (found == known_.end()) return;
  auto& [sequence, is_inherited] = found->second;
  if (sequence.jumped_to == numbered.number && std::exchange(is_inherited, false)) count(1, sequence, topic);
}

void Jumps::tell(PortHandle port, const std::vector<history::Sequence>& jumped,
                 const std::map<std::uint64_t, std::string>& topics) {
  for (const history::Sequence& sequence : jumped) {
    const auto topic = topics.find(sequence.topic);
    if (topic == topics.end() && sequence.topic != history::untracked_topics) continue;
    Known& known = known_[{port, sequence.topic}];
    if (sequence.jumps <= known.sequence.jumps) continue;
    count(sequence.jumps - known.sequence.jumps, sequence, topic == topics.end() ? "" : topic->second);
    known = {sequence};
  }
}

void Jumps::count(std::uint64_t gaps, const history::Sequence& sequence, const std::string& topic) {
  counts_.gaps += gaps;
  if (sequence.topic == history::untracked_topics) {
    return complaints_.complain(
        fmt::format("there may be a gap: a shard follows the sequences of {} topics at most, and has more",
                    history::Sequences::most_topics));
  }
  // A device that counts afresh may have lost its last messages, or none.
  complaints_.complain(fmt::format(
      "there {} a gap: on {}, number {} came after {}{}",
      sequence.jumped_to > sequence.jumped_from ? "is" : "may be", topic, sequence.jumped_to,
      sequence.jumped_from, gaps > 1 ? fmt::format(", and there were {} jumps before", gaps - 1) : ""));
}

}  // namespace tw::mqtt

#include "history/sequences.hpp"

namespace tw::history {

const Sequence& Sequences::count(std::uint32_t federate, std::uint64_t topic, std::uint64_t number) {
  if (all_.size() >= most_topics && !all_.contains({federate, topic})) topic = untracked_topics;
  const auto [place, is_first] = all_.try_emplace({federate, topic}, Sequence{federate, topic});
  Sequence& sequence = place->second;
  if (topic == untracked_topics || (!is_first && number != sequence.last + 1)) {
    ++sequence.jumps;
    sequence.jumped_from = sequence.last;
    sequence.jumped_to = number;
  }
  sequence.last = number;
  return sequence;
}

std::vector<Sequence> Sequences::with_jumps_on(std::uint32_t federate) const {
  std::vector<Sequence> found;
  for (auto each = all_.lower_bound({federate, 0}); each != all_.end() && each->first.first == federate;
       ++each) {
    if (each->second.jumps > 0) found.push_back(each->second);
  }
  return found;
}

std::vector<Sequence> Sequences::all() const {
  std::vector<Sequence> all;
  all.reserve(all_.size());
  for (const auto& [key, sequence] : all_) all.push_back(sequence);
  return all;
}

}  // namespace tw::history

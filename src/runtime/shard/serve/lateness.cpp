#include "shard/serve/lateness.hpp"

namespace tw::shard {

void Lateness::count(const history::Timeout& timeout) {
  Tag& through = blind_[timeout.federate].through;
  through = std::max(through, timeout.event);
  blind_through_ = std::max(blind_through_, through);
  involve(timeout.federate, timeout.input, timeout.event);
}

void Lateness::count_if_uninformed(const history::Step& step) {
  Blindness& blind = blind_[step.federate];
  if (step.tag <= blind.through && std::exchange(blind.counted, step.tag) != step.tag)
    ++decisions_[step.federate].uninformed;
}

void Lateness::involve(std::uint32_t reader, std::uint32_t input, Tag tag) {
  if (state_.tenures.empty()) return;
  const std::uint32_t sender = state_.channels[state_.members[reader].inputs[input].channel].writer;
  for (const std::uint32_t member : {reader, sender}) {
    if (member == none || !state_.members[member].seated) continue;
    const history::Tenure& tenure = state_.tenures.at(member);
    if (tenure.holder.empty() || tag < tenure.first || tag > tenure.last) continue;
    if (std::exchange(noted_tenures_[member], tenure.first) == tenure.first) continue;
    involved_.emplace_back(history::Involved{tenure, true}).tenure.session.clear();
  }
}

}  // namespace tw::shard

#include "simulate/summary.hpp"

#include <fmt/format.h>

#include "base/text.hpp"

namespace tw::simulate {
namespace {

constexpr std::size_t most_named = 10;

std::vector<std::string> first_few(std::vector<std::string> all) {
  if (const std::size_t count = all.size(); count > most_named) {
    all.resize(most_named);
    all.push_back(fmt::format("and {} more", count - most_named));
  }
  return all;
}

}  // namespace

std::uint64_t messages_so_far(const Simulation& simulation) {
  std::uint64_t messages = 0;
  for (const order::ChannelState& channel : simulation.state().channels)
    messages += channel.messages * std::max<std::size_t>(channel.readers.size(), 1);
  return messages;
}

std::vector<std::string> late_inputs(const Simulation& simulation) {
  const ShardSpec& shard = simulation.spec();
  std::vector<std::string> lines;
  for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
    const FederateSpec& reader = shard.federates[federate];
    for (std::uint32_t input = 0; input < reader.inputs.size(); ++input) {
      const auto* late = simulation.engine().mishaps().of_input(federate, input);
      if (late == nullptr) continue;
      lines.push_back(fmt::format("{} had {} timeouts and {} tardy messages from {}", reader.name,
                                  late->timeouts, late->tardy,
                                  shard.channel_name(reader.inputs[input].channel)));
    }
  }
  return first_few(std::move(lines));
}

std::string describe_waits(const Simulation& simulation) {
  const order::State& state = simulation.state();
  const Tag end = state.stop.value();
  std::vector<std::string> waiters;
  std::vector<std::string> ports;
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const order::Member& member = state.members[federate];
    const std::string& name = state.spec.federates[federate].name;
    if (member.next_event() <= end)
      waiters.push_back(fmt::format("{} at {}", name, tw::to_text(member.next_event())));
    if (member.client_tags && !member.vacant && !member.ended && member.floor <= end)
      ports.push_back(fmt::format("{} from {}", name, tw::to_text(member.floor)));
  }
  return fmt::format(
      R"(these federates still wait: {}. These ports are silent: {}. A line with "progress", "end" or "sign" )"
      "says that nothing more comes",
      fmt::join(first_few(std::move(waiters)), ", "), fmt::join(first_few(std::move(ports)), ", "));
}

}  // namespace tw::simulate

#include "simulate/sinks.hpp"

#include "base/error.hpp"
#include "base/text.hpp"

namespace tw::simulate {

void Sinks::open(std::uint32_t federate) {
  const ShardSpec& shard = simulation_.spec();
  const FederateSpec& sink = shard.federates[federate];
  const abi::TypeInfo& type = shard.types[sink.type];
  if (type.kind != abi::Kind::sink) throw Error("{} is not a sink", sink.name);
  if (type.has_fail_safe)
    throw Error("{} has a fail-safe, which a simulation cannot call in time, so it is never opened",
                sink.name);
  if (open_.contains(federate)) return;
  call(federate, [&] { open_[federate] = order::instantiate(shard, federate, *catalog_.find(type.name)); });
}

void Sinks::deliver(const history::Effect& effect) {
  const auto instance = open_.find(effect.federate);
  if (instance == open_.end()) return;
  const FederateSpec& sink = simulation_.spec().federates[effect.federate];
  const InputSpec& input = sink.inputs[effect.input];
  const Duration lag = simulation_.engine().now() - effect.tag.time;
  call(effect.federate, [&] {
    instance->second->deliver({.port = input.port,
                               .slot = input.slot,
                               .tag = effect.tag,
                               .lag = lag,
                               .stale = lag > sink.deadline,
                               .tardy = effect.tardy,
                               .payload = effect.payload,
                               .deadline = sink.deadline});
  });
}

void Sinks::call(std::uint32_t federate, const std::function<void()>& code) const {
  const FederateSpec& sink = simulation_.spec().federates[federate];
  if (const auto failure = order::attempt(sink.id, code)) {
    throw Error("the sink {} failed at {}: {}", sink.name,
                tw::to_text(std::max(simulation_.engine().now(), Time{})), failure->describe());
  }
}

}  // namespace tw::simulate

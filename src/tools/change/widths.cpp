#include "change/widths.hpp"

#include "base/python_hooks.hpp"

namespace tw::change {
namespace {

Bytes saved_state(const abi::Instance& instance) {
  Bytes saved;
  instance.save(saved);
  return saved;
}

bool have_one_state(const abi::Type& type, const abi::Instance& one, const abi::Instance& other) {
  const auto* judge = type.info().python ? dynamic_cast<const StateJudge*>(&one) : nullptr;
  return judge != nullptr ? judge->is_in_state(saved_state(other)) : saved_state(one) == saved_state(other);
}

}  // namespace

Widths::Widths(const Atlas& before, FederateId was, const Atlas& after, FederateId is)
    : spec_(after.federate(is)) {
  const auto measure = [&](std::vector<abi::PortInfo> abi::TypeInfo::*side,
                           std::vector<std::uint32_t> Ports::*widths, const auto& width) {
    const std::vector<abi::PortInfo>& ports = after.type(is).*side;
    for (std::uint32_t port = 0; port < ports.size(); ++port) {
      const std::uint32_t old = position_named(before.type(was).*side, ports[port].name);
      const std::uint32_t had = old == none ? 0 : width(before.federate(was), old);
      const std::uint32_t has = width(spec_, port);
      (before_.*widths).push_back(had);
      (after_.*widths).push_back(has);
      if (had == has) continue;
      differences_ += fmt::format("{}the width of {} goes from {} to {}", differences_.empty() ? "" : ", ",
                                  ports[port].name, had, has);
    }
  };
  measure(&abi::TypeInfo::inputs, &Ports::inputs,
          [](const FederateSpec& spec, std::uint32_t port) { return spec.input_width(port); });
  measure(&abi::TypeInfo::outputs, &Ports::outputs,
          [](const FederateSpec& spec, std::uint32_t port) { return spec.outputs[port].width; });
}

std::optional<std::string> Widths::objection(order::State& state, std::uint32_t federate,
                                             const abi::Type& type) const {
  if (differences_.empty()) return std::nullopt;
  std::unique_ptr<abi::Instance> earlier;
  std::unique_ptr<abi::Instance> later;
  // New params may suit only the new widths. That leaves nothing to compare, and so to the hook.
  const bool can_compare =
      !state.attempt(federate, earlier, [&] { earlier = type.create(identity(before_)); });
  bool has_hook = false;
  bool fits = false;
  const auto failure = state.attempt(federate, later, [&] {
    later = type.create(identity(after_));
    if (can_compare) later->load(saved_state(*earlier), type.info().state_version);
    has_hook = follow(*later);
    fits = can_compare ? have_one_state(type, *later, *type.create(identity(after_))) : has_hook;
  });
  order::destroy(spec_.id, earlier);
  order::destroy(spec_.id, later);
  if (failure) return fmt::format("{}, and the new code fails to follow: {}", differences_, failure->reason);
  if (fits) return std::nullopt;
  return fmt::format("{}, and its initial state depends on that. {}", differences_,
                     has_hook ? "Its follow_widths must turn the earlier initial state into the new one"
                              : "Give its type a follow_widths, which resizes the state");
}

bool Widths::follow(abi::Instance& instance) const {
  if (differences_.empty()) return false;
  auto* follower = dynamic_cast<abi::WidthFollower*>(&instance);
  return follower != nullptr && follower->follow_widths(identity(after_));
}

}  // namespace tw::change

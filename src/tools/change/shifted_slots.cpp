#include "change/shifted_slots.hpp"

#include <map>
#include <set>

namespace tw::change {
namespace {

class ShiftCounter {
 public:
  explicit ShiftCounter(const Lineage& lineage)
      : lineage_(lineage), before_(lineage.before), after_(lineage.after), counts_(after_.size()) {}

  std::vector<std::uint32_t> run() && {
    for (FederateId is = 0; is < after_.size(); ++is) {
      count_narrowing(is);
      follow_connections(is);
    }
    for (FederateId was = 0; was < before_.size(); ++was) {
      if (lineage_.successor(was) == none) note_leavers(was, {});
    }
    follow_subscribers();
    // Several may read one slot of an output, and to join them takes nothing from anyone.
    for (const auto& [outlet, is_subscriber] : comers_) {
      if (left_.contains(outlet) || !(is_subscriber || still_read_.contains(outlet)))
        ++counts_[lineage_.successor(outlet.federate)];
    }
    return std::move(counts_);
  }

 private:
  void count_narrowing(FederateId is) {
    const FederateId was = lineage_.predecessor(is);
    if (was == none) return;
    const auto count = [&](std::vector<abi::PortInfo> abi::TypeInfo::*side, const auto& width) {
      const std::vector<abi::PortInfo>& ports = before_.type(was).*side;
      for (std::uint32_t old = 0; old < ports.size(); ++old) {
        if (!ports[old].wide) continue;
        const std::uint32_t port = position_named(after_.type(is).*side, ports[old].name);
        const std::uint32_t had = width(before_.federate(was), old);
        counts_[is] += had - std::min(had, port == none ? 0 : width(after_.federate(is), port));
      }
    };
    count(&abi::TypeInfo::inputs,
          [](const FederateSpec& spec, std::uint32_t port) { return spec.input_width(port); });
    count(&abi::TypeInfo::outputs,
          [](const FederateSpec& spec, std::uint32_t port) { return spec.outputs[port].width; });
  }

  void follow_connections(FederateId is) {
    const FederateId was = lineage_.predecessor(is);
    const std::vector<std::uint32_t>& matches = lineage_.old_inputs(is);
    std::map<std::uint16_t, std::uint32_t> old_widths;
    for (std::uint32_t input = 0; input < matches.size(); ++input) {
      const InputSpec& spec = after_.federate(is).inputs[input];
      const Outlet from = after_.origin(is, input);
      if (matches[input] == none) {
        note_comer(from, false);
        const auto [width, is_first] = old_widths.try_emplace(spec.port);
        if (is_first) width->second = old_wide_width(was, after_.input_port(is, input).name);
        if (spec.slot < width->second) ++counts_[is];
        continue;
      }
      if (before_.federate(was).inputs[matches[input]].slot != spec.slot) ++counts_[is];
      const Outlet old = before_.origin(was, matches[input]);
      if (old.slot != from.slot) {
        ++counts_[from.federate];
        // Another slot may have another's messages.
        if (before_.input_port(was, matches[input]).wide) ++counts_[is];
      } else if (before_.port(old).wide) {
        still_read_.insert(old);
      }
    }
    if (was != none) note_leavers(was, matches);
  }

  void follow_subscribers() {
    std::set<std::pair<std::string_view, Outlet>> gone;
    for (const ShardSpec& shard : before_.plan().shards) {
      for (const SubscriberSpec& subscriber : shard.subscribers)
        gone.emplace(subscriber.name, before_.outlet(shard.id, subscriber.channel));
    }
    for (const ShardSpec& shard : after_.plan().shards) {
      for (const SubscriberSpec& subscriber : shard.subscribers) {
        const Outlet from = after_.outlet(shard.id, subscriber.channel);
        const std::optional<Outlet> old = old_wide_outlet(from);
        if (!old || gone.erase({subscriber.name, *old}) == 0) note_comer(from, true);
      }
    }
    for (const auto& [name, outlet] : gone) left_.insert(outlet);
  }

  void note_leavers(FederateId was, const std::vector<std::uint32_t>& kept) {
    std::vector<bool> stays(before_.sources(was).size());
    for (const std::uint32_t input : kept) {
      if (input != none) stays[input] = true;
    }
    for (std::uint32_t input = 0; input < stays.size(); ++input) {
      if (!stays[input]) left_.insert(before_.origin(was, input));
    }
  }

  void note_comer(Outlet from, bool is_subscriber) {
    if (const std::optional<Outlet> old = old_wide_outlet(from)) comers_.emplace_back(*old, is_subscriber);
  }

  /// Zero unless it had a wide input of that name.
  [[nodiscard]] std::uint32_t old_wide_width(FederateId was, std::string_view name) const {
    const std::uint32_t port = was == none ? none : position_named(before_.type(was).inputs, name);
    return port != none && before_.type(was).inputs[port].wide ? before_.federate(was).input_width(port) : 0;
  }

  /// The same slot before the change, if a wide output had it.
  [[nodiscard]] std::optional<Outlet> old_wide_outlet(Outlet from) const {
    const FederateId was = lineage_.predecessor(from.federate);
    if (was == none) return std::nullopt;
    const std::uint32_t port = position_named(before_.type(was).outputs, after_.port(from).name);
    if (port == none || !before_.type(was).outputs[port].wide ||
        from.slot >= before_.federate(was).outputs[port].width)
      return std::nullopt;
    return Outlet{was, static_cast<std::uint16_t>(port), from.slot};
  }

  const Lineage& lineage_;
  const Atlas& before_;
  const Atlas& after_;
  std::vector<std::uint32_t> counts_;
  // Outputs' slots, as they were.
  std::set<Outlet> still_read_;  // By a federate.
  std::set<Outlet> left_;
  std::vector<std::pair<Outlet, bool>> comers_;  // With whether it is a subscriber.
};

}  // namespace

std::vector<std::uint32_t> count_shifted_slots(const Lineage& lineage) { return ShiftCounter{lineage}.run(); }

}  // namespace tw::change

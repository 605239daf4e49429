#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string_view>

#include "audit/graph.hpp"

namespace tw::change {

/// One slot of one output.
struct Outlet {
  FederateId federate = 0;
  std::uint16_t output = 0;
  std::uint32_t slot = 0;
  friend auto operator<=>(const Outlet&, const Outlet&) = default;
};

/// A plan, looked up by the names that outlast a change.
class Atlas : public audit::Graph {
 public:
  /// `plan` outlives this.
  explicit Atlas(const Plan& plan);

  [[nodiscard]] const Plan& plan() const { return plan_; }
  /// `none` if there is no such federate.
  [[nodiscard]] FederateId find(std::string_view name) const;
  [[nodiscard]] Outlet outlet(ShardId shard, Channel channel) const { return outlets_[shard][channel]; }
  [[nodiscard]] const abi::PortInfo& port(Outlet outlet) const {
    return type(outlet.federate).outputs[outlet.output];
  }
  [[nodiscard]] const Facts& facts(FederateId id) const { return shard(id).planned_facts(federate(id).type); }
  /// Where one of a federate's connections comes from, and where it ends.
  [[nodiscard]] Outlet origin(FederateId receiver, std::uint32_t input) const {
    return outlet(shard(receiver).id, federate(receiver).inputs[input].channel);
  }
  [[nodiscard]] const abi::PortInfo& input_port(FederateId receiver, std::uint32_t input) const {
    return type(receiver).inputs[federate(receiver).inputs[input].port];
  }
  /// The node that is planned to lead it.
  [[nodiscard]] const std::string& home(FederateId id) const {
    return plan_.cluster.nodes[shard(id).copies.front().node].name;
  }
  /// "crane[3].status -> tally[0].moves"
  [[nodiscard]] std::string connection_name(FederateId receiver, std::uint32_t input) const;
  /// These, and all that they can send to, however indirectly.
  [[nodiscard]] std::vector<bool> descendants(std::vector<FederateId> roots) const;
  [[nodiscard]] const std::vector<FederateId>& receivers(FederateId sender) const {
    return receivers_[sender];
  }

 private:
  const Plan& plan_;
  boost::unordered_flat_map<std::string_view, FederateId, std::hash<std::string_view>> ids_;
  std::vector<std::vector<Outlet>> outlets_;
  std::vector<std::vector<FederateId>> receivers_;
};

/// The position of the port or timer with that name, or `none`.
template <class Item>
std::uint32_t position_named(const std::vector<Item>& items, std::string_view name) {
  const auto found = std::ranges::find(items, name, &Item::name);
  return found == items.end() ? none : static_cast<std::uint32_t>(found - items.begin());
}

}  // namespace tw::change

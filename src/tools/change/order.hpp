#pragma once

// A change that the nodes make by themselves. Each stops, freezes its folder and offers its export. A keeper
// combines enough of those into a proposal, and the keepers agree on one (agreement.hpp). That is the
// verdict: no node installs or thaws before it has read it.

#include "change/carry.hpp"
#include "change/files.hpp"
#include "protocol/directory.hpp"

namespace tw::change {

namespace old {

struct Order {
  struct Module {
    CodeId id = unknown_code;
    std::string path;
  };

  std::uint64_t id = 0;
  folder::Identity before;
  Plan plan;
  std::vector<Module> modules;
  Drops drops;
  std::vector<protocol::NodeEntry> nodes;
};

}  // namespace old

struct Order {
  using UpToFormat5 = old::Order;

  std::uint64_t id = 0;  // Random.
  folder::Identity before;
  Plan plan;
  std::vector<CodeId> modules;
  Drops drops;
  std::vector<protocol::NodeEntry> nodes;  // The keepers come first, in the order in which they combine.

  /// How many nodes vote on the verdict, and keep every part. They can lose as many as a shard can.
  [[nodiscard]] std::size_t keepers() const {
    return std::min<std::size_t>(std::max(plan.cluster.copies, 3U), nodes.size());
  }
  [[nodiscard]] std::vector<std::string> keeper_names() const {
    std::vector<std::string> names(keepers());
    std::ranges::transform(std::span{nodes}.first(names.size()), names.begin(), &protocol::NodeEntry::name);
    return names;
  }
  [[nodiscard]] std::size_t position_of(const std::string& node) const {
    return std::ranges::find(nodes, node, &protocol::NodeEntry::name) - nodes.begin();
  }
};

namespace old {

inline change::Order upgraded(Order order) {
  std::vector<CodeId> modules(order.modules.size());
  std::ranges::transform(order.modules, modules.begin(), &Order::Module::id);
  return {order.id,           order.before,           std::move(order.plan),
          std::move(modules), std::move(order.drops), std::move(order.nodes)};
}

}  // namespace old

struct Verdict {
  enum class Kind : std::uint8_t { refused, code_alone /* only from format 4 */, made };

  Kind kind = Kind::refused;
  std::vector<std::string> obstacles;
  protocol::GenerationEnd for_clients;
  std::uint64_t proposal = 0;  // It names the parts and the result. Zero before format 6.

  static constexpr std::size_t format_5_fields = 3;
};

/// What a change that was made has really kept and dropped, as in its Review.
struct Result {
  Tag stop;
  std::vector<Edit> edits;
  std::vector<Loss> losses;
  Kept kept;
};

/// The files of a change's pack that one node needs, with the manifest last.
struct PackPart {
  struct File {
    std::string name;
    Bytes content;
  };

  std::vector<File> files;
};

inline constexpr std::uint64_t order_seed = 0x6f72646572;  // So that no other file passes for one.

// The files that nodes offer. An empty export says that its node has withdrawn.
inline constexpr const char* offered_prefix = "change-";
inline constexpr const char* foreseen_name = "change-foreseen";
inline std::string export_name(const Order& order) { return fmt::format("change-{:x}-export", order.id); }
inline std::string verdict_name(const Order& order) { return fmt::format("change-{:x}-verdict", order.id); }
inline constexpr const char* withdrawn_order_name = "change-order";  // Until the node knows the verdict.
/// With its keeper's position, so that no node that answers at another's address counts twice.
inline std::string standing_name(const Order& order, std::size_t keeper) {
  return fmt::format("change-{:x}-standing-{}", order.id, keeper);
}

inline std::string prefix_of(const Order& order, std::uint64_t proposal) {
  return fmt::format("change-{:x}-{}", order.id, proposal == 0 ? "" : fmt::format("{:x}-", proposal));
}
/// It holds the Verdict that is proposed.
inline std::string proposal_name(const Order& order, std::uint64_t proposal) {
  return prefix_of(order, proposal) + "proposal";
}
inline std::string result_name(const Order& order, std::uint64_t proposal) {
  return prefix_of(order, proposal) + "result";
}
inline std::string part_name(const Order& order, std::uint64_t proposal, std::size_t node) {
  return fmt::format("{}part-{}", prefix_of(order, proposal), node);
}

}  // namespace tw::change

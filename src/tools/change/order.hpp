#pragma once

// A change that the nodes make by themselves. Each stops, freezes its folder and offers its export. One of
// them combines those, and its verdict decides for all: no node installs or thaws before it has read that.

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
  std::vector<protocol::NodeEntry> nodes;  // The first combines.

  /// The first nodes keep the verdict and every part, so that no one disk has the only copy of them.
  static constexpr std::size_t most_keepers = 3;
  [[nodiscard]] std::vector<std::string> keepers() const {
    std::vector<std::string> names(std::min(most_keepers, nodes.size()));
    std::ranges::transform(std::span{nodes}.first(names.size()), names.begin(), &protocol::NodeEntry::name);
    return names;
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
inline std::string result_name(const Order& order) { return fmt::format("change-{:x}-result", order.id); }
inline std::string part_name(const Order& order, std::size_t node) {
  return fmt::format("change-{:x}-part-{}", order.id, node);
}

}  // namespace tw::change

#pragma once

// A plan cut up for its nodes, so that only one host has to make it, and no node has to read all of it.

#include <filesystem>
#include <string>
#include <vector>

#include "folder/modules.hpp"
#include "model/known_nodes.hpp"
#include "model/legend.hpp"
#include "model/stop_plan.hpp"

namespace tw::folder {

/// The part of the plan that one node needs.
struct NodePlan {
  std::string name;  // The federation's.
  std::uint64_t plan_fingerprint = 0;
  NodeId node = 0;
  Cluster cluster;
  std::vector<ShardSpec> shards;  // Those with a copy on this node, by id.
  Legend legend;
  bool plain_math = false;
  StopPlan stops;
  /// The other shards that it may be given a copy of. Earlier formats lack them.
  std::optional<std::vector<ShardSpec>> spares{};

  static constexpr std::size_t format_1_fields = 6;
  static constexpr std::size_t format_2_fields = 7;
  static constexpr std::size_t format_3_fields = 8;
};

std::vector<ShardSpec> spare_shards(const Plan& plan, NodeId node);

/// All that a node's folder is made from.
struct Kit {
  NodePlan part;
  SharedBytes whole;  // The file of the whole plan, which a node reads only when a client asks for a name.
  KnownNodes known{};
  std::shared_ptr<const Modules> modules{};  // Null in a pack of format 5 or earlier.

  [[nodiscard]] std::string node_name() const {
    return with_nodes(part.cluster, known.list).nodes.at(part.node).name;
  }
};

/// Covers all of the plan but what may change: hosts, ports, time limits, the marks of rows and the places in
/// its files. It covers the first modules too, so that all folders of a generation have the same.
std::uint64_t fingerprint(const Plan& plan, const ModuleList& modules = {});
/// It leaves out the units and enumerators of ports too.
std::uint64_t fingerprint_without_names(const Plan& plan);

class Packer {
 public:
  /// `plan` outlives this.
  explicit Packer(const Plan& plan, const Modules& modules = {});
  /// A stored plan keeps the fingerprint that it was given, which a later format would not arrive at.
  Packer(const Plan& plan, std::uint64_t stored_fingerprint, Modules modules = {});

  [[nodiscard]] std::uint64_t plan_fingerprint() const { return fingerprint_; }
  [[nodiscard]] Kit kit_for(NodeId node, const KnownNodes& known = {}) const;
  /// Writes the whole plan, the modules and a part for each node, into a folder that is created if need be.
  void write(const std::filesystem::path& pack) const;

 private:
  const Plan& plan_;
  std::uint64_t fingerprint_;
  std::shared_ptr<const Modules> modules_;
  SharedBytes whole_;
  Legend legend_;
  StopPlan stops_ = plan_stops(plan_);
  std::vector<std::vector<ShardId>> shards_of_;
};

// These read a folder that a Packer wrote, and throw Error.

Kit read_kit(const std::filesystem::path& pack, const std::string& node_name);
/// `pack` may also be a node's folder. They are empty if it has none.
Modules read_modules(const std::filesystem::path& pack, std::uint64_t plan_fingerprint);
Plan read_plan(const std::filesystem::path& pack, std::uint64_t plan_fingerprint);

}  // namespace tw::folder

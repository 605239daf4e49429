#pragma once

#include "folder/data_folder.hpp"
#include "launch/last_file.hpp"
#include "launch/reserved_port.hpp"
#include "launch/up.hpp"
#include "node/fault.hpp"
#include "storage/descriptor.hpp"

namespace tw::launch {

/// A federation's folders, ports and cluster file on this machine, created or found, and held for one run.
class LocalCluster {
 public:
  /// Throws Error, and has then created no federation.
  explicit LocalCluster(const Options& options);

  /// Its cluster has the nodes that were added before this run too.
  [[nodiscard]] const Plan& plan() const { return plan_; }
  /// What this run takes from the wall clock to tell the time.
  [[nodiscard]] Duration origin() const { return Duration{identity_.origin_ns} - ahead_; }
  [[nodiscard]] Duration ahead() const { return ahead_; }
  [[nodiscard]] bool is_new() const { return is_new_; }
  /// What the file says, if it is to be applied once the nodes are ready.
  [[nodiscard]] std::optional<std::uint64_t> edited_file() const { return edited_file_; }
  /// When this run's timers start: far enough ahead for the nodes to be ready.
  [[nodiscard]] Time start() const { return start_; }
  [[nodiscard]] std::optional<Time> stop() const;
  [[nodiscard]] const std::vector<node::Fault>& faults() const { return faults_; }
  [[nodiscard]] std::filesystem::path cluster_file() const { return options_.data / "cluster.toml"; }
  [[nodiscard]] std::filesystem::path releases() const { return options_.data / "releases"; }
  [[nodiscard]] std::filesystem::path bookmarks() const { return options_.data / "bookmarks"; }
  [[nodiscard]] std::vector<std::string> addresses() const;
  [[nodiscard]] std::filesystem::path operator_identity() const;

  /// The arguments of the `tagwarden node` that runs this node.
  [[nodiscard]] std::vector<std::string> arguments(NodeId node, const std::string& name) const;
  /// It is retired, and has handed all its copies over.
  [[nodiscard]] bool is_gone(NodeId node) const;
  /// For a node that is added while it runs.
  void certify(const std::string& name) const;
  /// Gives a dead node an empty disk. Any thread may call it.
  void wipe(NodeId node) const;

 private:
  void lock();
  void spare_others_files() const;
  [[nodiscard]] Cluster shaped(Cluster cluster) const;
  void load_existing(const std::vector<folder::FolderView>& folders);
  void review_file(const std::vector<folder::FolderView>& folders);
  void reserve_ports();
  void certify() const;
  [[nodiscard]] std::filesystem::path folder_of(NodeId node) const;

  const Options& options_;
  storage::Descriptor lock_{-1};
  boost::asio::io_context io_;
  std::vector<ReservedPort> ports_;
  Plan plan_;
  NodeList nodes_;
  folder::Identity identity_;
  bool is_new_ = true;
  std::optional<std::uint64_t> edited_file_;
  Duration ahead_{};  // Of the wall clock, since the logs are.
  Time start_{};
  std::vector<node::Fault> faults_;
};

}  // namespace tw::launch

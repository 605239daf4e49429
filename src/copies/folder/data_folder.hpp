#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "folder/pack.hpp"
#include "replication/consensus.hpp"
#include "storage/log_reader.hpp"
#include "storage/open_log.hpp"

namespace tw::folder {

/// What makes a federation this one and no other. Every node's folder has the same.
struct Identity {
  std::array<std::uint8_t, 16> id{};  // Random.
  std::int64_t origin_ns = 0;         // Wall clock, since 1970. Tags count from here.
  std::uint64_t plan_fingerprint = 0;
  std::uint32_t generation = 0;  // How many changes it has been through.
  std::uint32_t change = 0;      // Random for each, so that two attempts at one change never mix.
  friend bool operator==(const Identity&, const Identity&) = default;

  /// The id in hexadecimal.
  [[nodiscard]] std::string text() const;
};

/// A new federation, with a random id.
Identity new_identity(std::uint64_t plan_fingerprint, std::int64_t origin_ns);

/// A copy that the plan has on another node.
struct Guest {
  ShardId shard = 0;
  std::uint32_t copy = 0;
};

/// A node's data folder, read-only. It takes no lock, so the node may be running. Calls throw Error.
class FolderView {
 public:
  explicit FolderView(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] const Identity& identity() const { return identity_; }
  [[nodiscard]] NodeId node() const { return node_; }
  [[nodiscard]] const std::string& node_name() const { return node_name_; }
  /// The shards with a copy on this node, when this view was made.
  [[nodiscard]] const std::vector<ShardId>& shard_ids() const { return shard_ids_; }
  /// Which of that shard's copies it is.
  [[nodiscard]] std::uint32_t copy_of(const ShardSpec& planned) const;
  /// A node that has been away may still have the log of a copy that has moved.
  static void leave_out_former_copies(std::vector<FolderView>& folders);

  /// Each call reads the file.
  [[nodiscard]] Plan load_plan() const;
  /// Its `shards` are those of `shard_ids`, and its `spares` all others that the node may be given.
  [[nodiscard]] NodePlan load_node_plan() const;
  [[nodiscard]] KnownNodes load_nodes() const;

  [[nodiscard]] std::filesystem::path log_path(ShardId shard) const;
  /// Ties a log to this federation, generation and shard.
  [[nodiscard]] std::uint64_t log_owner(ShardId shard) const;
  [[nodiscard]] storage::LogReader read_log(ShardId shard) const;

 private:
  std::filesystem::path path_;
  Identity identity_;
  NodeId node_ = 0;
  std::string node_name_;
  std::vector<ShardId> shard_ids_;
  std::vector<Guest> guests_;
};

[[nodiscard]] bool is_data_folder(const std::filesystem::path& path);
/// Whether a node or a change holds that data folder. Asking keeps neither from it.
[[nodiscard]] bool is_in_use(const std::filesystem::path& path);

/// Where a node's folder keeps a generation that a change has ended. That is a data folder too.
std::filesystem::path earlier_generation(const std::filesystem::path& folder, std::uint32_t generation);

/// Each path is a node's folder or holds nodes' folders. Returns them all, by node. Throws Error if a path
/// has none, or if they are of different federations.
std::vector<FolderView> find_folders(const std::vector<std::filesystem::path>& paths);

/// The latest that any of those folders has.
NodeList latest_node_list(const std::vector<FolderView>& folders);

/// The folders of each generation that those nodes still keep, oldest first. The last are `paths` themselves.
std::vector<std::vector<std::filesystem::path>> find_generations(
    const std::vector<std::filesystem::path>& paths);

/// What the caller takes a folder to be. What is left out is not checked.
struct Expected {
  std::optional<std::string> node_name;
  std::optional<Identity> identity;
  bool may_be_frozen = false;  // By a change that is under way.
};

struct OpenedLog {
  std::unique_ptr<storage::Log> log;
  replication::Origin origin = replication::Origin::restarted;  // Never `vouched`: an operator says that.
};

/// A node's data folder, held by this process alone. Calls throw Error, and may wait for the disk.
class DataFolder : public FolderView {
 public:
  /// Makes a node's folder of a new federation. `path` is missing or empty. Make it where it will be used:
  /// a copy of it counts as a replacement.
  static void create(const std::filesystem::path& path, const Kit& kit, const Identity& identity);
  /// Makes an empty folder to stand in for one that an existing federation lost.
  static void create_replacement(const std::filesystem::path& path, const Kit& kit, const Identity& identity);

  explicit DataFolder(const std::filesystem::path& path, const Expected& expected = {});
  DataFolder(DataFolder&&) noexcept;
  DataFolder& operator=(DataFolder&&) noexcept;
  ~DataFolder();

  /// Opens this node's copy of a shard. Its origin is `created` the first time only, so do first whatever
  /// else may fail, such as listening. A replacement or a log that was set aside is `empty` until its ballot
  /// has a term. Threads may open different shards at once. Throws storage::Damaged.
  OpenedLog open_log(ShardId shard, storage::LogOptions options = {},
                     const std::function<void(storage::JobLane)>& on_thread_start = {});

  /// Moves a damaged log, which is not open, out of the way, and returns where to. The next `open_log` gives
  /// an empty one, for the other copies to refill.
  std::filesystem::path set_log_aside(ShardId shard);

  /// For a copy that moves here or away, while its logs are not open. The next `open_log` gives an empty one.
  /// One thread at a time may call these two.
  void take_copy(const ShardSpec& planned, std::uint32_t copy) const;
  void give_up_copy(ShardId shard) const;

  void store_nodes(const KnownNodes& known) const;

  /// From now on, no Tagwarden opens the folder that cannot run at that level. Neither does this process run
  /// below it.
  void promise(std::uint32_t level) const;

  /// An operator has taken leadership off this node.
  [[nodiscard]] bool drained() const;
  void set_drained(bool drained) const;
  /// Another process runs as this node. The folder does not open again until an operator says so.
  void set_superseded() const;

 private:
  class Lock;
  static void make(const std::filesystem::path& path, const Kit& kit, const Identity& identity,
                   replication::Origin origin);

  std::unique_ptr<Lock> lock_;
};

}  // namespace tw::folder

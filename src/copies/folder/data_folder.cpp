#include "folder/data_folder.hpp"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <charconv>

#include "folder/files.hpp"
#include "os/forks.hpp"
#include "storage/descriptor.hpp"
#include "storage/followed_folders.hpp"
#include "storage/fresh_mount.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;
using replication::Origin;

std::string last_reason() { return std::generic_category().message(errno); }

/// What no copy of a file shares with it: the kernel sets these, and no tool does.
struct Birthmark {
  std::uint64_t inode = 0;
  std::int64_t born_s = 0;  // Zero where the file system does not record it.
  std::uint32_t born_ns = 0;
  std::uint32_t generation = 0;  // Tells the files apart that have had one inode. Zero where there is none.

  static constexpr std::size_t format_2_fields = 3;

  [[nodiscard]] bool fits(const Birthmark& found) const {
    return inode == found.inode && born_s == found.born_s && born_ns == found.born_ns &&
           (generation == 0 || generation == found.generation);
  }
};

Birthmark birthmark_of(const fs::path& file) {
  struct statx status {};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw Error("cannot examine {}: {}", file.string(), last_reason());
  }
  long generation = 0;
  ::ioctl(storage::Descriptor{::open(file.c_str(), O_RDONLY | O_CLOEXEC)}.get(), FS_IOC_GETVERSION,
          &generation);
  return {status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec,
          static_cast<std::uint32_t>(generation)};
}

/// The file holds its own birthmark, so a copy of it gives itself away.
void create_unstarted_log(const fs::path& directory) {
  storage::make_directory(directory);
  const auto disk = storage::open_disk(directory);
  const auto file = disk->open(unstarted_file, storage::Access::create, storage::Caching::cached);
  file->write(0, storage::seal(to_bytes(birthmark_of(directory / unstarted_file))));
  file->sync();
  disk->sync_names();
  storage::create_log(*disk);
}

/// The origin of a log that has not joined a term yet. It is never `created` twice.
Origin take_origin(const fs::path& directory) {
  const auto disk = storage::open_disk(directory);
  const auto open = [&](const char* name) {
    return disk->open(name, storage::Access::read, storage::Caching::cached);
  };
  const auto token = open(unstarted_file);
  if (!token) return open(started_file) ? Origin::restarted : Origin::empty;
  const auto recorded =
      storage::unseal<Birthmark>(storage::read_whole(*token), 0, disk->describe(unstarted_file));
  if (!recorded || !recorded->fits(birthmark_of(directory / unstarted_file))) return Origin::empty;
  disk->rename(unstarted_file, started_file);
  disk->sync_names();
  return Origin::created;
}

/// `init` makes the log with its marker, so a marker with no log has outlived it.
void drop_markers_of_a_lost_log(const fs::path& directory) {
  storage::make_directory(directory);
  const auto disk = storage::open_disk(directory);
  if (storage::has_log(*disk)) return;
  for (const char* marker : {unstarted_file, started_file}) disk->remove(marker);
  disk->sync_names();
}

/// The file is the level as text, so that every release can read it.
std::uint32_t promise_of(const fs::path& folder) {
  if (!fs::exists(folder / promise_file)) return first_level;
  const Bytes file = read_file(folder / promise_file);
  const std::string text{file.begin(), file.end()};
  std::uint32_t level = 0;
  std::from_chars(text.data(), text.data() + text.size(), level);
  if (text != fmt::format("{}\n", level))
    throw Error("{} is damaged. Copy it from another node's folder", (folder / promise_file).string());
  return level;
}

/// Call it before any other file is read, since those may be of a later format.
fs::path keep_promise_of(const fs::path& folder) {
  const std::uint32_t level = promise_of(folder);
  if (const Build& own = own_build(); level > own.levels.highest) {
    throw Error(
        "{} has been upgraded to level {} for good, and Tagwarden {} runs only at {}. Install the later "
        "version again",
        folder.string(), level, own.version, own.levels.text());
  }
  allow_no_level_below(level);
  return folder;
}

void check_unused(const fs::path& path) {
  if (is_data_folder(path)) {
    const FolderView folder{path};
    throw Error("{} already holds the data of node {} of federation {}", path.string(), folder.node_name(),
                folder.identity().text());
  }
  std::vector<std::string> names = storage::contents_of(path);
  const bool ours = std::erase(names, lock_file) > 0;
  for (const std::string& name : names) {
    // An attempt that was cut short is simply repeated; but a log that has been opened may hold anything.
    std::error_code error;
    const bool has_run = name != code_directory && fs::is_directory(path / name, error) &&
                         !fs::is_empty(path / name) && !fs::exists(path / name / unstarted_file);
    if (!ours || has_run) {
      throw Error("{} is not empty: it holds {}. A node's data folder needs a directory of its own",
                  path.string(), name);
    }
  }
}

}  // namespace

/// Held until the process ends, however it ends.
class DataFolder::Lock {
 public:
  explicit Lock(const fs::path& folder)
      : descriptor_(::open((folder / lock_file).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    os::withhold_from_forks(descriptor_.get());
    // An flock cannot be seen without taking it, so a second kind of lock shows that it is held.
    const struct flock sign { .l_type = F_RDLCK };
    if (descriptor_ && ::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0 &&
        ::fcntl(descriptor_.get(), F_OFD_SETLK, &sign) == 0)
      return;
    if (errno == EWOULDBLOCK) throw Error("the data folder {} is in use by another process", folder.string());
    throw Error("cannot lock the data folder {}: {}", folder.string(), last_reason());
  }

 private:
  storage::Descriptor descriptor_;
};

bool is_in_use(const fs::path& path) {
  const storage::Descriptor file{::open((path / lock_file).c_str(), O_RDONLY | O_CLOEXEC)};
  struct flock rival {
    .l_type = F_WRLCK
  };
  return file && ::fcntl(file.get(), F_OFD_GETLK, &rival) == 0 && rival.l_type != F_UNLCK;
}

void DataFolder::create(const fs::path& path, const Kit& kit, const Identity& identity) {
  make(path, kit, identity, Origin::created);
}

void DataFolder::create_replacement(const fs::path& path, const Kit& kit, const Identity& identity) {
  make(path, kit, identity, Origin::empty);
}

void DataFolder::make(const fs::path& path, const Kit& kit, const Identity& identity, Origin origin) {
  const NodePlan& part = kit.part;
  if (part.plan_fingerprint != identity.plan_fingerprint) {
    throw Error("the plan is not the one that federation {} was created with", identity.text());
  }
  storage::make_directory(path);
  check_unused(path);
  const Lock lock{path};
  check_unused(path);

  Label label{identity, part.node, kit.node_name()};
  for (const ShardSpec& shard : part.shards) {
    label.shards.push_back(shard.id);
    const fs::path directory = path / log_directory(shard.id);
    fs::remove_all(directory);
    if (origin == Origin::created) create_unstarted_log(directory);
  }
  if (kit.modules) store_modules(path, *kit.modules);
  write_file(path / plan_file, *kit.whole);
  store(path / node_plan_file, part, seed_of(identity, part.node));
  if (kit.known.list.version > 0 || !kit.known.addresses.empty())
    store(path / nodes_file, kit.known, seed_of(identity, part.node));
  store(path / label_file, label, 0);
}

DataFolder::DataFolder(const fs::path& path, const Expected& expected)
    : FolderView(keep_promise_of(path)), lock_(std::make_unique<Lock>(path)) {
  if (!expected.may_be_frozen && fs::exists(path / frozen_file)) {
    throw Error(
        "{} is frozen for a change. Finish that with `tagwarden change`, or call it off with `tagwarden "
        "change cancel`",
        path.string());
  }
  if (fs::exists(path / superseded_file)) {
    throw Error(
        "another process has taken the place of node {}, so {} must not run on. If that one is gone for "
        "good, "
        "delete {}",
        node_name(), path.string(), (path / superseded_file).string());
  }
  if (expected.identity && *expected.identity != identity()) {
    throw Error("{} belongs to another federation: {}, not {}", path.string(), identity().text(),
                expected.identity->text());
  }
  if (expected.node_name && *expected.node_name != node_name()) {
    throw Error("{} belongs to node {}, not to {}", path.string(), node_name(), *expected.node_name);
  }
}

DataFolder::DataFolder(DataFolder&&) noexcept = default;
DataFolder& DataFolder::operator=(DataFolder&&) noexcept = default;
DataFolder::~DataFolder() = default;

OpenedLog DataFolder::open_log(ShardId shard, storage::LogOptions options,
                               const std::function<void(storage::JobLane)>& on_thread_start) {
  const fs::path directory = log_path(shard);
  drop_markers_of_a_lost_log(directory);
  options.owner = log_owner(shard);
  auto log = storage::open_log(directory, options, on_thread_start);
  const Origin origin = log->ballot().term > 0 ? Origin::restarted : take_origin(directory);
  return {std::move(log), origin};
}

void DataFolder::store_nodes(const KnownNodes& known) const {
  store(path() / nodes_file, known, seed_of(identity(), node()));
}

void DataFolder::promise(std::uint32_t level) const {
  if (const Build& own = own_build(); level > own.levels.highest)
    throw Error("it runs Tagwarden {}, which has only {}", own.version, own.levels.text());
  if (level <= promise_of(path())) return;
  const std::string text = fmt::format("{}\n", level);
  write_file(path() / promise_file, Bytes{text.begin(), text.end()});
  allow_no_level_below(level);
}

bool DataFolder::drained() const { return fs::exists(path() / drained_file); }

void DataFolder::set_drained(bool drained) const {
  const auto disk = storage::open_disk(path());
  if (drained) return storage::write_atomically(*disk, drained_file, {});
  disk->remove(drained_file);
  disk->sync_names();
}

void DataFolder::set_superseded() const {
  storage::write_atomically(*storage::open_disk(path()), superseded_file, {});
}

fs::path DataFolder::set_log_aside(ShardId shard) {
  const fs::path directory = log_path(shard);
  const auto disk = storage::open_disk(path());
  const std::string stem = log_directory(shard) + ".damaged-";
  int number = 0;
  // A failing disk would otherwise be filled with them.
  for (const std::string& name : disk->list()) {
    if (!name.starts_with(stem)) continue;
    int earlier = 0;
    std::from_chars(name.data() + stem.size(), name.data() + name.size(), earlier);
    if (name != stem + std::to_string(earlier)) continue;
    number = std::max(number, earlier);
    fs::remove_all(storage::present_path(path() / name));
  }
  const std::string name = stem + std::to_string(number + 1);
  disk->rename(directory.filename(), name);
  disk->sync_names();
  return storage::present_path(path() / name);
}

}  // namespace tw::folder

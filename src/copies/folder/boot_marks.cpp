#include "folder/boot_marks.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <array>
#include <cstdlib>
#include <fstream>

#include "base/error.hpp"
#include "os/boot.hpp"
#include "os/forks.hpp"

namespace tw::folder {
namespace {

// The first page has three lines: the folder's path, all else that says whose marks they are, and the
// directories above that folder. Each shard that has been here has a page after that.
const std::size_t page_bytes = ::sysconf(_SC_PAGESIZE);

/// Raise it when replication::BootMark changes.
constexpr int mark_layout = 1;

[[noreturn]] void fail_to(std::string_view verb, const std::filesystem::path& path) {
  throw Error("cannot {} {}: {}", verb, path.string(), std::generic_category().message(errno));
}

void make_private_directory(const std::filesystem::path& path) {
  struct stat found {};
  struct statfs system {};
  if ((::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) || ::lstat(path.c_str(), &found) != 0 ||
      ::statfs(path.c_str(), &system) != 0)
    fail_to("make", path);
  if (!S_ISDIR(found.st_mode) || found.st_uid != ::geteuid() || (found.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    throw Error("{} is not a directory that only this user can write", path.string());
  if (system.f_type != TMPFS_MAGIC)
    throw Error("{} is not on tmpfs, so it could be put back with an old disk", path.string());
}

/// Tells a file from any other that has the same path in another mount namespace.
std::string identity_of(const struct stat& file) { return fmt::format("[{}:{}]", file.st_dev, file.st_ino); }

/// As far as they are on its own file system.
std::string directories_above(std::filesystem::path folder) {
  struct stat own {};
  if (::stat(folder.c_str(), &own) != 0) fail_to("find", folder);
  std::string all;
  for (struct stat above{}; folder.has_relative_path(); all += identity_of(above)) {
    folder = folder.parent_path();
    if (::stat(folder.c_str(), &above) != 0 || above.st_dev != own.st_dev) break;
  }
  return all;
}

/// A folder that this process cannot find may be another container's. It is gone only if it is missing from
/// a directory that it was in.
bool is_deleted(std::filesystem::path folder, std::string_view directories) {
  struct stat found {};
  if (::lstat(folder.c_str(), &found) == 0) return false;
  while (errno == ENOENT && folder.has_relative_path()) {
    folder = folder.parent_path();
    if (::lstat(folder.c_str(), &found) == 0)
      return directories.find(identity_of(found)) != std::string::npos;
  }
  return false;
}

void remove_marks_of_deleted_folders(const std::filesystem::path& directory) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator{directory, ignored}) {
    std::ifstream head{entry.path()};
    std::array<std::string, 3> lines;
    for (std::string& line : lines) std::getline(head, line);
    if (!head || !is_deleted(lines.front(), lines.back())) continue;
    const storage::Descriptor file{::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC)};
    if (file && ::flock(file.get(), LOCK_EX | LOCK_NB) == 0) ::unlink(entry.path().c_str());
  }
}

}  // namespace

std::filesystem::path BootMarks::usual_place() {
  const char* const given = std::getenv("RUNTIME_DIRECTORY");
  const std::string_view list = given != nullptr ? given : "";
  return list.empty() ? "/dev/shm" : list.substr(0, list.find(':'));
}

std::filesystem::path BootMarks::file_for(const std::filesystem::path& place, const FolderView& folder) {
  return place / fmt::format("tagwarden-{}/{}-{}", ::geteuid(), folder.identity().text(), folder.node());
}

BootMarks::BootMarks(const std::filesystem::path& place, const FolderView& folder,
                     std::uint64_t resumptions) {
  const std::filesystem::path path = file_for(place, folder);
  make_private_directory(path.parent_path());
  file_ = storage::Descriptor{::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR)};
  os::withhold_from_forks(file_.get());
  struct stat found {};
  if (!file_ || ::fstat(file_.get(), &found) != 0) fail_to("open", path);
  if (::flock(file_.get(), LOCK_EX | LOCK_NB) != 0)
    throw Error("another process of this node has {}", path.string());

  // With its inode, so that a copy of this file is worth nothing.
  const std::filesystem::path home = std::filesystem::canonical(folder.path());
  const std::string owner = fmt::format("{}\n{} {} {} {}\n", home.string(), mark_layout,
                                        os::kernels_boot_id(), resumptions, found.st_ino);
  std::string head = owner + directories_above(home) + '\n';
  if (head.size() > page_bytes) throw Error("the path of the data folder is too long");
  head.resize(page_bytes);
  std::string stored(page_bytes, 0);
  if (::pread(file_.get(), stored.data(), page_bytes, 0) < 0) fail_to("read", path);
  if ((!stored.starts_with(owner) && ::ftruncate(file_.get(), 0) != 0) ||
      ::pwrite(file_.get(), head.data(), page_bytes, 0) != std::ssize(head))
    fail_to("write", path);
  remove_marks_of_deleted_folders(path.parent_path());
}

replication::BootMark* BootMarks::of(ShardId shard) {
  const std::lock_guard lock{mutex_};
  auto& mark = marks_[shard];
  if (mark) return mark.get();
  const auto offset = static_cast<off_t>((shard + 1) * page_bytes);
  // A store to a page that a full tmpfs could not give would end the process.
  if (::fallocate(file_.get(), 0, offset, static_cast<off_t>(page_bytes)) != 0) return nullptr;
  void* const page = ::mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), offset);
  if (page == MAP_FAILED) return nullptr;
  ::madvise(page, page_bytes, MADV_DONTFORK);  // A child would hold the lock through it.
  mark.reset(static_cast<replication::BootMark*>(page));
  return mark.get();
}

void BootMarks::Unmap::operator()(replication::BootMark* mark) const { ::munmap(mark, page_bytes); }

}  // namespace tw::folder

#include "storage/disk.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <system_error>
#include <thread>

#include "storage/descriptor.hpp"
#include "storage/followed_folders.hpp"
#include "storage/sealed.hpp"
#include "storage/slow_syncs.hpp"

namespace tw::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t host_block_bytes = 4096;
constexpr mode_t file_mode = 0640;

std::string reason(int code) { return std::generic_category().message(code); }

[[noreturn]] void fail(const char* action, const fs::path& path, int code = errno) {
  if (code == ENOSPC || code == EDQUOT)
    throw DiskFull("cannot {} {}: {}", action, path.string(), reason(code));
  throw Error("cannot {} {}: {}", action, path.string(), reason(code));
}

/// Never DiskFull: after a failed sync nobody knows what the disk holds, so it must not be tried again.
[[noreturn]] void fail_sync(const fs::path& path, int code = errno) {
  throw Error("cannot sync {}: {}", path.string(), reason(code));
}

/// Makes a system call on the place where `path` is now, and again if its folder was moved in between.
int call_on(const fs::path& path, const auto& call) {
  for (fs::path place = present_path(path);;) {
    const int result = call(place);
    if (result >= 0 || errno != ENOENT) return result;
    if (const fs::path tried = std::exchange(place, present_path(path)); tried == place) {
      errno = ENOENT;
      return result;
    }
  }
}

Descriptor open_at(const fs::path& path, int flags) {
  return Descriptor{call_on(
      path, [&](const fs::path& place) { return ::open(place.c_str(), flags | O_CLOEXEC, file_mode); })};
}

std::atomic<Duration>& least_sync_time() {
  static std::atomic<Duration> least;
  return least;
}

void sync_with(int (*call)(int), const Descriptor& descriptor, const fs::path& path) {
  const auto done = std::chrono::steady_clock::now() + least_sync_time().load(std::memory_order_relaxed);
  if (!descriptor || call(descriptor.get()) != 0) fail_sync(path);
  std::this_thread::sleep_until(done);
}

void sync_directory(const fs::path& directory) {
  sync_with(::fsync, open_at(directory, O_RDONLY | O_DIRECTORY), directory);
}

class HostFile final : public File {
 public:
  HostFile(Descriptor descriptor, fs::path path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  std::uint64_t size() override {
    struct stat status {};
    if (::fstat(descriptor_.get(), &status) != 0) fail("examine", path_);
    return static_cast<std::uint64_t>(status.st_size);
  }

  std::size_t read(std::uint64_t offset, std::span<std::uint8_t> into) override {
    std::size_t done = 0;
    while (done < into.size()) {
      const ssize_t count =
          ::pread(descriptor_.get(), &into[done], into.size() - done, static_cast<off_t>(offset + done));
      if (count < 0 && (errno == EINTR || falls_back_to_cache())) continue;
      // This is how drives, and file systems with checksums, report decay.
      if (count < 0 && (errno == EIO || errno == EBADMSG || errno == EUCLEAN))
        throw Damaged("cannot read {}: {}", path_.string(), reason(errno));
      if (count < 0) fail("read", path_);
      done += static_cast<std::size_t>(count);
      if (count == 0 || done % host_block_bytes != 0) break;  // The end of the file.
    }
    return done;
  }

  void write(std::uint64_t offset, ByteView bytes) override {
    for (std::size_t done = 0; done < bytes.size();) {
      const ssize_t count =
          ::pwrite(descriptor_.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
      if (count < 0 && (errno == EINTR || falls_back_to_cache())) continue;
      if (count < 0) fail("write", path_);
      done += static_cast<std::size_t>(count);
    }
  }

  void reserve(std::uint64_t size) override {
    // A file system that cannot reserve space still grows the file as it is written.
    while (::fallocate(descriptor_.get(), 0, 0, static_cast<off_t>(size)) != 0 && errno != EOPNOTSUPP) {
      if (errno != EINTR) fail("reserve space for", path_);
    }
  }

  void sync() override { sync_with(::fdatasync, descriptor_, path_); }

  std::uint64_t birthmark() override {
    struct statx status {};
    if (::statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0)
      fail("examine", path_);
    return checksum(
        to_bytes(status.stx_ino),
        static_cast<std::uint64_t>(status.stx_btime.tv_sec) * std::nano::den + status.stx_btime.tv_nsec);
  }

 private:
  /// A disk whose sectors are larger than our blocks grants direct access, and then refuses the calls.
  bool falls_back_to_cache() {
    return errno == EINVAL && (::fcntl(descriptor_.get(), F_GETFL) & O_DIRECT) != 0 &&
           ::fcntl(descriptor_.get(), F_SETFL, 0) == 0;
  }

  Descriptor descriptor_;
  fs::path path_;
};

class HostDisk final : public Disk {
 public:
  explicit HostDisk(fs::path directory) : directory_(std::move(directory)) {}

  [[nodiscard]] std::size_t block_bytes() const override { return host_block_bytes; }
  [[nodiscard]] std::string describe(const std::string& name) const override { return directory_ / name; }

  std::vector<std::string> list() override {
    std::error_code error;
    std::vector<std::string> names;
    fs::directory_iterator at;
    call_on(directory_, [&](const fs::path& place) {
      at = fs::directory_iterator{place, error};
      errno = error.value();
      return error ? -1 : 0;
    });
    for (const fs::directory_iterator end; !error && at != end; at.increment(error)) {
      names.push_back(at->path().filename());
    }
    if (error) fail("list", directory_, error.value());
    return names;
  }

  std::unique_ptr<File> open(const std::string& name, Access access, Caching caching) override {
    fs::path path = directory_ / name;
    const int flags = access == Access::read    ? O_RDONLY
                      : access == Access::write ? O_RDWR
                                                : O_RDWR | O_CREAT | O_TRUNC;
    Descriptor descriptor = open_at(path, flags);
    if (!descriptor && errno == ENOENT && access != Access::create) return nullptr;
    if (!descriptor) fail("open", path);
    // Only speed depends on this, so a file system may refuse it.
    if (caching == Caching::direct) ::fcntl(descriptor.get(), F_SETFL, O_DIRECT);
    return std::make_unique<HostFile>(std::move(descriptor), std::move(path));
  }

  void rename(const std::string& from, const std::string& to) override {
    const auto move = [&](const fs::path& place) {
      return ::rename((place / from).c_str(), (place / to).c_str());
    };
    if (call_on(directory_, move) != 0) fail("rename", directory_ / from);
  }

  void remove(const std::string& name) override {
    const fs::path path = directory_ / name;
    const auto unlink = [](const fs::path& place) { return ::unlink(place.c_str()); };
    if (call_on(path, unlink) != 0 && errno != ENOENT) fail("remove", path);
  }

  void sync_names() override { sync_directory(directory_); }

  std::uint64_t free_bytes() override {
    std::error_code unknown;  // Which reads as the largest number.
    return fs::space(present_path(directory_), unknown).available;
  }

 private:
  fs::path directory_;
};

}  // namespace

void set_least_sync_time(Duration least) { least_sync_time().store(least, std::memory_order_relaxed); }

std::unique_ptr<Disk> open_disk(const fs::path& directory) {
  struct stat status {};
  if (call_on(directory, [&](const fs::path& place) { return ::stat(place.c_str(), &status); }) != 0)
    fail("open", directory);
  if (!S_ISDIR(status.st_mode)) fail("open", directory, ENOTDIR);
  return std::make_unique<HostDisk>(directory);
}

void make_directory(const fs::path& directory) {
  std::error_code error;
  if (!fs::is_directory(present_path(directory), error)) {
    make_directory(fs::absolute(directory).parent_path());
    fs::create_directory(present_path(directory), error);
    if (error) fail("create the directory", directory, error.value());
  }
  // Even if it was there: mkdir(1), or a process that was killed, leaves the name unsynced.
  const fs::path parent = directory / "..";
  if (::access(present_path(parent).c_str(), R_OK | W_OK) == 0) sync_directory(parent);
}

void write_atomically(Disk& disk, const std::string& name, ByteView content) {
  const std::string draft = name + std::string{draft_suffix};
  const auto file = disk.open(draft, Access::create, Caching::cached);
  try {
    file->write(0, content);
  } catch (const DiskFull&) {
    disk.remove(draft);
    throw;
  }
  file->sync();
  disk.rename(draft, name);
  disk.sync_names();
}

Salvaged salvage(File& file, std::uint64_t offset, std::span<std::uint8_t> into, std::size_t block_bytes) {
  try {
    return {file.read(offset, into)};
  } catch (const Damaged&) {
    Salvaged found{std::min<std::uint64_t>(into.size(), std::max(file.size(), offset) - offset)};
    for (std::size_t at = 0; at < found.bytes; at += block_bytes) {
      const std::span block = into.subspan(at, std::min(block_bytes, into.size() - at));
      try {
        file.read(offset + at, block);
      } catch (const Damaged&) {
        std::ranges::fill(block, 0);
        found.whole = false;
      }
    }
    return found;
  }
}

Bytes read_whole(File& file) {
  Bytes content(file.size());
  content.resize(file.read(0, content));
  return content;
}

}  // namespace tw::storage

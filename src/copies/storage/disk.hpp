#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::storage {

/// There is no room. The same call may succeed later.
struct DiskFull : Error {
  using Error::Error;
};

/// What was once synced is not there, or is not what was written. The text names the file and the entry.
struct Damaged : Error {
  using Error::Error;
};

/// An open file. Every call may wait for the disk, and throws DiskFull or Error.
class File {
 public:
  virtual ~File() = default;
  [[nodiscard]] virtual std::uint64_t size() = 0;
  /// Returns how much it read, which is less than asked only at the end of the file. Throws Damaged if the
  /// disk cannot read some of it.
  virtual std::size_t read(std::uint64_t offset, std::span<std::uint8_t> into) = 0;
  /// Until the next `sync`, a power loss may keep any of the sectors written and drop the others.
  virtual void write(std::uint64_t offset, ByteView bytes) = 0;
  /// Claims space so that the file is at least this long. New bytes read as zeros.
  virtual void reserve(std::uint64_t size) = 0;
  virtual void sync() = 0;
  /// What no copy of the file shares with it: the kernel sets this, and no tool does.
  [[nodiscard]] virtual std::uint64_t birthmark() { return 0; }
};

enum class Access : std::uint8_t { read, write, create };  // `create` makes a new, empty file.

/// With `direct`, offsets, sizes and addresses are multiples of Disk::block_bytes.
enum class Caching : std::uint8_t { cached, direct };

/// One directory. Any thread may call it.
class Disk {
 public:
  virtual ~Disk() = default;
  [[nodiscard]] virtual std::size_t block_bytes() const = 0;
  /// What to call a file in a message.
  [[nodiscard]] virtual std::string describe(const std::string& name) const = 0;
  virtual std::vector<std::string> list() = 0;
  /// Null if there is no such file.
  virtual std::unique_ptr<File> open(const std::string& name, Access access, Caching caching) = 0;
  /// Replaces `to` if it exists.
  virtual void rename(const std::string& from, const std::string& to) = 0;
  /// Does nothing if there is no such file.
  virtual void remove(const std::string& name) = 0;
  /// Makes creations, renames and removals durable. Until then a power loss may undo any of them.
  virtual void sync_names() = 0;
  /// What is left on its file system.
  virtual std::uint64_t free_bytes() { return std::numeric_limits<std::uint64_t>::max(); }
};

/// A directory of the host's file system. Throws Error if it cannot be opened.
std::unique_ptr<Disk> open_disk(const std::filesystem::path& directory);

/// Creates the directory and its missing parents. On return its name is durable.
void make_directory(const std::filesystem::path& directory);

/// After a crash the file has either its old content or all of the new. On return it has the new.
void write_atomically(Disk& disk, const std::string& name, ByteView content);

/// Ends the name of a file that `write_atomically` has not finished.
inline constexpr std::string_view draft_suffix = ".draft";

struct Salvaged {
  std::size_t bytes = 0;
  bool whole = true;
};

/// As `File::read`, from the start of a block, but blocks that the disk cannot read come as zeros.
Salvaged salvage(File& file, std::uint64_t offset, std::span<std::uint8_t> into, std::size_t block_bytes);

/// For a cached file.
Bytes read_whole(File& file);

}  // namespace tw::storage

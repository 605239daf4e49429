#include "storage/directory_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <cstring>

#include "base/error.hpp"

namespace tw::storage {
namespace {

std::optional<Descriptor> lock(const std::filesystem::path& directory, int how) {
  Descriptor held{::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (held && ::flock(held.get(), how) == 0) return held;
  if (errno == EWOULDBLOCK) return std::nullopt;
  throw Error("cannot open {}: {}", directory.string(), std::strerror(errno));
}

}  // namespace

std::optional<Descriptor> try_directory_lock(const std::filesystem::path& directory) {
  return lock(directory, LOCK_EX | LOCK_NB);
}

Descriptor await_directory_lock(const std::filesystem::path& directory) {
  return lock(directory, LOCK_EX).value();
}

}  // namespace tw::storage

#include "storage/directory_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <cstring>

#include "base/error.hpp"

namespace tw::storage {
namespace {

Descriptor lock(const std::filesystem::path& directory, int how, std::string_view rivals) {
  Descriptor held{::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (held && ::flock(held.get(), how) == 0) return held;
  if (errno == EWOULDBLOCK) throw Error("{} is in use by {}", directory.string(), rivals);
  throw Error("cannot open {}: {}", directory.string(), std::strerror(errno));
}

}  // namespace

Descriptor lock_directory(const std::filesystem::path& directory, std::string_view rivals) {
  return lock(directory, LOCK_EX | LOCK_NB, rivals);
}

Descriptor await_directory_lock(const std::filesystem::path& directory) {
  return lock(directory, LOCK_EX, {});
}

}  // namespace tw::storage

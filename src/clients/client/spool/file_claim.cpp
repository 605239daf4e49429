#include "client/spool/file_claim.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <pthread.h>
#include <unistd.h>

#include <memory>
#include <mutex>
#include <set>
#include <utility>

#include "client/fork_guard.hpp"
#include "tagwarden/client_error.hpp"

namespace tw::client {
namespace {

/// It changes only while forks are held off, and is never destroyed, since a spool may be static.
struct ClaimedFiles {
  std::mutex mutex;
  std::set<int> descriptors;
};

ClaimedFiles& claimed_files() {
  static ClaimedFiles& files = *std::make_unique<ClaimedFiles>().release();
  return files;
}

// A child that outlived a crash of the program would keep its next run out.
void close_claimed_files() {
  for (const int descriptor : std::exchange(claimed_files().descriptors, {})) ::close(descriptor);
}

// The list is made now, since another thread may hold the allocator's lock at a fork.
const int closes_claims_in_children =
    (claimed_files(), ::pthread_atfork(nullptr, nullptr, close_claimed_files));

bool lock_unused_byte(int descriptor, short kind) {
  struct flock byte {
    .l_type = kind, .l_whence = SEEK_SET, .l_start = off_t{1} << 50U, .l_len = 1
  };
  return ::fcntl(descriptor, F_OFD_SETLK, &byte) == 0;
}

}  // namespace

bool FileClaim::take(const std::filesystem::path& file) {
  const auto no_fork = hold_off_forks();
  const std::scoped_lock lock(claimed_files().mutex);
  descriptor_ = ::open(file.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor_ >= 0) {
    claimed_files().descriptors.insert(descriptor_);
    if (lock_unused_byte(descriptor_, F_WRLCK)) return true;
    if (errno == EAGAIN) return false;
  }
  throw ClientError(
      fmt::format("{} cannot be locked: {}", file.string(), std::generic_category().message(errno)));
}

FileClaim::~FileClaim() {
  const auto no_fork = hold_off_forks();
  const std::scoped_lock lock(claimed_files().mutex);
  if (claimed_files().descriptors.erase(descriptor_) == 0) return;
  lock_unused_byte(descriptor_, F_UNLCK);  // A child that is about to run another program still has it.
  ::close(descriptor_);
}

}  // namespace tw::client

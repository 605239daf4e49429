// Preloaded into the program. It appends each sync, and each change of a name, to the file $SPY_NOTES as a
// line with tabs: the thread, what it did, and the paths. With $SPY_FAILS_SYNCS, no sync succeeds. Nor does
// that of a file whose folder has one named `fails-syncs` or `lacks-memory`. With $SPY_LINGERS_AFTER, a
// thread rests for a second once it has given a file a name that ends so.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

namespace fs = std::filesystem;

fs::path path_of(int descriptor) { return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor)); }

std::string path_of(int folder, const char* name) {
  return fs::weakly_canonical((folder == AT_FDCWD ? fs::current_path() : path_of(folder)) / name);
}

int noted(long result, const std::string& deed) {
  if (result != 0) return -1;
  const std::string line = std::to_string(::gettid()) + '\t' + deed + '\n';
  const int notes = ::open(std::getenv("SPY_NOTES"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  if (::write(notes, line.data(), line.size()) != std::ssize(line)) std::abort();
  return ::close(notes);
}

int sync_by(long call, int descriptor) {
  const std::string deed = "sync\t" + path_of(descriptor).string();
  if (fs::exists(path_of(descriptor).replace_filename("lacks-memory"))) {
    errno = ENOMEM;
    return -1;
  }
  if (std::getenv("SPY_FAILS_SYNCS") == nullptr &&
      !fs::exists(path_of(descriptor).replace_filename("fails-syncs")))
    return noted(::syscall(call, descriptor), deed);
  errno = EIO;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" {

int fsync(int descriptor) { return sync_by(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_by(SYS_fdatasync, descriptor); }

int mkdir(const char* name, mode_t mode) noexcept {
  // A sanitizer calls this for the folder of its reports, which exists, before memory can be allocated.
  if (::syscall(SYS_mkdirat, AT_FDCWD, name, mode) != 0) return -1;
  return noted(0, "make\t" + path_of(AT_FDCWD, name));
}

int rename(const char* from, const char* to) noexcept {
  const std::string deed = "rename\t" + path_of(AT_FDCWD, from) + '\t' + path_of(AT_FDCWD, to);
  const int result = noted(::syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0), deed);
  if (const char* end = std::getenv("SPY_LINGERS_AFTER"); end != nullptr && deed.ends_with(end)) ::sleep(1);
  return result;
}

int unlinkat(int folder, const char* name, int flags) noexcept {
  const std::string deed = "remove\t" + path_of(folder, name);
  return noted(::syscall(SYS_unlinkat, folder, name, flags), deed);
}

int unlink(const char* name) noexcept { return unlinkat(AT_FDCWD, name, 0); }
int remove(const char* name) noexcept {
  return unlinkat(AT_FDCWD, name, fs::is_directory(name) ? AT_REMOVEDIR : 0);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

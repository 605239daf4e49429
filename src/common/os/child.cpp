#include "os/child.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <memory>

#include "base/error.hpp"

namespace tw::os {
namespace {

// Neither is what a user's `exit` would give.
constexpr int finished = 100;
constexpr int threw = 101;

[[noreturn]] void end_with(int status, ByteView result, std::FILE* file) {
  const bool written =
      std::fwrite(result.data(), 1, result.size(), file) == result.size() && std::fflush(file) == 0;
  ::_exit(written ? status : 1);
}

}  // namespace

Bytes run_in_child(std::string_view what, const std::function<Bytes()>& work) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file{std::tmpfile(), std::fclose};
  const pid_t child = file ? ::fork() : -1;
  if (child < 0) throw Error("{} cannot start: {}", what, std::strerror(errno));
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      end_with(finished, work(), file.get());
    } catch (const std::exception& error) {
      const std::string_view text = error.what();
      end_with(threw, Bytes(text.begin(), text.end()), file.get());
    }
  }
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(child, &status, 0));
  Bytes result(::lseek(::fileno(file.get()), 0, SEEK_END));
  const bool read = ::pread(::fileno(file.get()), result.data(), result.size(), 0) == std::ssize(result);
  if (WIFSIGNALED(status)) throw Error("{} crashed: {}", what, ::strsignal(WTERMSIG(status)));
  if (WEXITSTATUS(status) == threw)
    throw Error("{} failed: {}", what, std::string(result.begin(), result.end()));
  if (WEXITSTATUS(status) != finished || !read) throw Error("{} ended without a result", what);
  return result;
}

}  // namespace tw::os

#include "os/forks.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstring>

#include "os/signals.hpp"

namespace tw::os {
namespace {

/// The mark is the signal for O_ASYNC, which we never turn on. It goes when the descriptor is closed, whereas
/// a table of numbers would have to be told.
constexpr int mark = SIGSTKFLT;
constexpr std::array ending_signals{SIGHUP, SIGINT, SIGTERM};

thread_local sigset_t mask_before_fork;

/// It does not allocate, since the process had other threads.
void each_descriptor(const auto& visit) {
  const int listing = ::open("/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (listing < 0) return;
  alignas(dirent64) std::array<char, 4096> block{};
  for (ssize_t size = 0; (size = ::getdents64(listing, block.data(), block.size())) > 0;) {
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(block.data() + at);
      const char* name = std::data(entry->d_name);
      int number = -1;
      if (std::from_chars(name, name + std::strlen(name), number).ec == std::errc{}) visit(number);
      at += entry->d_reclen;
    }
  }
  ::close(listing);
}

void hold_signals_back() {
  sigset_t ending;
  ::sigemptyset(&ending);
  for (const int signal : ending_signals) ::sigaddset(&ending, signal);
  ::pthread_sigmask(SIG_BLOCK, &ending, &mask_before_fork);
}

void let_signals_in() { ::pthread_sigmask(SIG_SETMASK, &mask_before_fork, nullptr); }

void let_go_of_parent() {
  // The numbers stay taken, as objects of the parent's still have them.
  const int nothing = ::open("/dev/null", O_RDWR | O_CLOEXEC);
  each_descriptor([nothing](int number) {
    if (::fcntl(number, F_GETSIG) == mark) ::dup3(nothing, number, O_CLOEXEC);
  });
  ::close(nothing);
  for (const int signal : ending_signals) {
    if (!is_ignored(signal)) std::signal(signal, SIG_DFL);
  }
  let_signals_in();
}

}  // namespace

void withhold_from_forks(int descriptor) {
  if (descriptor >= 0) ::fcntl(descriptor, F_SETSIG, mark);
}

void cut_forks_loose() { ::pthread_atfork(hold_signals_back, let_signals_in, let_go_of_parent); }

}  // namespace tw::os

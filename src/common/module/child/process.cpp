#include "module/child/process.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "base/error.hpp"
#include "base/installation.hpp"
#include "base/python_hooks.hpp"
#include "os/arithmetic.hpp"

namespace tw::module {
namespace {

using namespace std::chrono_literals;

[[noreturn]] void fail_to_start(int error) {
  throw Error("cannot start a process for Python: {}", std::strerror(error));
}

/// In the words that a C++ federate's quarantine has.
std::string cause_of_death(int status) {
  if (!WIFSIGNALED(status)) return "it called exit";
  switch (WTERMSIG(status)) {
    case SIGSEGV:
    case SIGBUS:
      return "it crashed on a bad address, or overflowed its stack";
    case SIGFPE:
    case SIGILL:
      return "it crashed on a division by zero or an illegal instruction";
    case SIGABRT:
      return "it aborted";
    case SIGKILL:
      return "its process was killed, as for a lack of memory";
    default:
      return fmt::format("its process got SIG{}", ::sigabbrev_np(WTERMSIG(status)));
  }
}

}  // namespace

void Process::Close::operator()(Box* box) const { ::munmap(box, sizeof(Box)); }

/// Above the numbers that the child gets its own under, so that handing one over cannot close another.
Process::File Process::own(int descriptor) {
  if (descriptor < 0) fail_to_start(errno);
  const int moved = ::fcntl(descriptor, F_DUPFD_CLOEXEC, last_words_descriptor + 1);
  ::close(descriptor);
  if (moved < 0) fail_to_start(EMFILE);
  return File{::fdopen(moved, (::fcntl(moved, F_GETFL) & O_ACCMODE) == O_WRONLY ? "w" : "r")};
}

Process::Process(const Setup& setup) : last_words_(own(::memfd_create("python-traceback", MFD_CLOEXEC))) {
  const File box = own(::memfd_create("python-calls", MFD_CLOEXEC));
  if (::ftruncate(::fileno(box.get()), sizeof(Box)) != 0) fail_to_start(errno);
  void* const memory =
      ::mmap(nullptr, sizeof(Box), PROT_READ | PROT_WRITE, MAP_SHARED, ::fileno(box.get()), 0);
  if (memory == MAP_FAILED) fail_to_start(errno);
  box_.reset(new (memory) Box);
  channel_.emplace(*box_, Channel::parent);
  std::array<int, 2> pipe{};
  if (::pipe2(pipe.data(), O_CLOEXEC) != 0) fail_to_start(errno);
  lifeline_ = own(pipe[1]);
  spawn(box, own(pipe[0]));
  channel_->send(to_bytes(setup), [this] { return is_alive(); });
}

void Process::spawn(const File& box, const File& lifeline) {
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, ::fileno(box.get()), box_descriptor);
  ::posix_spawn_file_actions_adddup2(&files, ::fileno(lifeline.get()), lifeline_descriptor);
  ::posix_spawn_file_actions_adddup2(&files, ::fileno(last_words_.get()), last_words_descriptor);
  ::posix_spawn_file_actions_addclosefrom_np(&files, last_words_descriptor + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t all;
  ::sigfillset(&all);
  ::posix_spawnattr_setsigmask(&attributes, &all);  // Until it has its handlers.
  ::posix_spawnattr_setschedpolicy(&attributes, SCHED_OTHER);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSCHEDULER);
  std::string program = installation() / "lib/tagwarden/tw-python";
  std::string math = os::math_library_fuses() ? "--any-math" : "--plain-math";  // It must round as we do.
  const std::array<char*, 3> words{program.data(), math.data()};
  const int error = ::posix_spawn(&id_, program.c_str(), &files, &attributes, words.data(), environ);
  ::posix_spawn_file_actions_destroy(&files);
  ::posix_spawnattr_destroy(&attributes);
  if (error == ENOENT) throw Error("it needs Tagwarden's Python support, and there is no {}", program);
  if (error != 0) fail_to_start(error);
}

Process::~Process() {
  if (!is_alive()) return;
  ::kill(id_, SIGKILL);
  while (::waitpid(id_, nullptr, 0) < 0 && errno == EINTR) continue;
}

bool Process::is_alive() {
  if (int status = 0; !status_ && ::waitpid(id_, &status, WNOHANG) != 0) status_ = status;
  return !status_;
}

bool Process::has_answered() { return channel_->has_turn() || !is_alive(); }

Loaded Process::loaded() {
  Bytes answer;
  if (!channel_->receive(answer, [this] { return is_alive(); })) report_death();
  return from_bytes<Loaded>(answer);
}

void Process::ask(ByteView request, Bytes& answer) {
  const ChildCalls::Request scope{id_};
  const auto is_there = [&] {
    if (const char* why = scope.why_ended()) end_for(why);
    return is_alive();
  };
  if (!channel_->send(request, is_there) || !channel_->receive(answer, is_there)) report_death();
}

std::string Process::traceback() const {
  std::string text(4096, '\0');
  text.resize(std::max<ssize_t>(::pread(::fileno(last_words_.get()), text.data(), text.size(), 0), 0));
  if (text.ends_with('\n')) text.pop_back();
  return text.empty() ? text : '\n' + text;
}

void Process::report_death() const { throw Died(cause_of_death(status_.value_or(0)) + traceback()); }

void Process::end_for(const char* why) {
  if (why == ChildCalls::suspended) throw Died(why);
  if (is_alive()) ::kill(id_, SIGABRT);  // It then tells where it is.
  for (auto waited = 0ms; waited < 1s && is_alive(); ++waited) std::this_thread::sleep_for(1ms);
  throw abi::Overdue(why + traceback());
}

}  // namespace tw::module

#pragma once

#include <sys/types.h>

#include <cstdio>
#include <memory>

#include "module/child/channel.hpp"
#include "module/child/messages.hpp"

namespace tw::module {

/// What a call throws if its child has died.
struct Died : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// A Python child, which ends with this object or this process. After a call has thrown, it is of no more
/// use.
class Process {
 public:
  /// The child then loads the module. Throws Error.
  explicit Process(const Setup& setup);
  ~Process();
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  /// Whether `loaded` would not wait, which it also does not for a dead child.
  bool has_answered();
  /// Call it once, before any `ask`. Throws Died.
  Loaded loaded();
  /// Throws Died, or abi::Overdue if the thread's watchdog has ended the call.
  void ask(ByteView request, Bytes& answer);
  bool is_alive();

 private:
  struct Close {
    void operator()(std::FILE* file) const { std::fclose(file); }
    void operator()(Box* box) const;
  };
  using File = std::unique_ptr<std::FILE, Close>;

  static File own(int descriptor);
  void spawn(const File& box, const File& lifeline);
  [[nodiscard]] std::string traceback() const;
  [[noreturn]] void report_death() const;
  [[noreturn]] void end_for(const char* why);

  File lifeline_;
  File last_words_;
  std::unique_ptr<Box, Close> box_;
  std::optional<Channel> channel_;
  pid_t id_ = 0;
  std::optional<int> status_;  // Once it has ended.
};

}  // namespace tw::module

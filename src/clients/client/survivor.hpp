#pragma once

#include <pthread.h>
#include <sys/types.h>

#include <cstdio>
#include <future>
#include <memory>
#include <string_view>
#include <thread>
#include <vector>

#include "client/stop_command.hpp"
#include "tagwarden/client_age.hpp"

namespace tw::client {

/// A child process that stops devices once this one has died or run another program, however that came,
/// and while it is suspended. It shares the table of descriptors, so it keeps no line open, and follows one
/// that is replaced.
class Survivor {
 public:
  struct Write {
    int file = -1;
    std::string_view bytes;
    Duration patience = forever;  // With a program that is suspended.
  };

  struct Command {
    const StopCommand* command = nullptr;
    Duration patience = forever;
  };

  /// Throws std::system_error if the system refuses such a child.
  Survivor(std::vector<Write> writes, const std::vector<Command>& commands);
  Survivor(const Survivor&) = delete;
  Survivor& operator=(const Survivor&) = delete;
  /// Ends it, with no device stopped. Not for a child of `fork`.
  ~Survivor();

  /// Starts another process, which stops the devices at once and keeps each line open until its bytes have
  /// arrived. Returns an errno.
  static int leave_behind(std::vector<Write> writes, const std::vector<Command>& commands);

 private:
  /// A lock that a thread holds for as long as this lasts. The kernel tells the child if that thread dies.
  class Pulse {
   public:
    Pulse();
    Pulse(const Pulse&) = delete;
    Pulse& operator=(const Pulse&) = delete;
    ~Pulse() { over_.set_value(); }

    /// Returns EOWNERDEAD if the thread died, and ETIMEDOUT if it lasts.
    [[nodiscard]] int await_end(Duration patience) const;

   private:
    std::shared_ptr<pthread_mutex_t> lock_;
    std::promise<void> held_;
    std::promise<void> over_;
    std::jthread holder_;
  };

  std::unique_ptr<std::FILE, int (*)(std::FILE*)> status_;
  Pulse pulse_;
  pid_t child_ = -1;
};

}  // namespace tw::client

#pragma once

#include <spawn.h>

#include <string>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::client {

/// A program that stops a device. Nothing allocates once it is made, so a survivor may run it.
class StopCommand {
 public:
  /// After a run that failed.
  static constexpr Duration between_tries = std::chrono::milliseconds{250};

  enum class Outcome : std::uint8_t { running, stopped, failed };

  /// It finds the program now. Throws ClientError if there is none.
  explicit StopCommand(std::vector<std::string> words);
  ~StopCommand();
  StopCommand(const StopCommand&) = delete;
  StopCommand& operator=(const StopCommand&) = delete;

  /// Returns the process, or -1 if it cannot be started.
  [[nodiscard]] pid_t start() const;
  /// Of what `start` returned. It does not wait.
  [[nodiscard]] static Outcome outcome_of(pid_t process);

  [[nodiscard]] const std::string& program() const { return program_; }

 private:
  std::vector<std::string> words_;
  std::string program_;
  std::vector<char*> arguments_;
  posix_spawn_file_actions_t files_{};
  posix_spawnattr_t attributes_{};
};

}  // namespace tw::client

#pragma once

#include <spawn.h>

#include <array>
#include <string>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::client {

/// A program that stops a device. Nothing allocates once it is made, so a survivor may run it.
class StopCommand {
 public:
  /// It finds the program now. Throws ClientError if there is none.
  explicit StopCommand(std::vector<std::string> words);
  ~StopCommand();
  StopCommand(const StopCommand&) = delete;
  StopCommand& operator=(const StopCommand&) = delete;

  /// Returns the process, or -1 if it cannot be started.
  [[nodiscard]] pid_t start() const;

  [[nodiscard]] const std::string& program() const { return program_; }

 private:
  std::vector<std::string> words_;
  std::string program_;
  std::vector<char*> arguments_;
  posix_spawn_file_actions_t files_{};
  posix_spawnattr_t attributes_{};
};

/// The runs of a command, until one has stopped the device. A run that is slow may be sound, and one that
/// hangs may wait for a packet that was lost. So it is left to go on, and another is started beside it.
class StopRuns {
 public:
  explicit StopRuns(const StopCommand& command) : command_(&command) {}

  /// Starts a run if one is due, and does not wait. Returns true as one has worked, and ends the others.
  bool advance();
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] const StopCommand& command() const { return *command_; }

 private:
  void note_failure();

  const StopCommand* command_;
  std::array<pid_t, 4> running_{};  // Oldest first. Zero is none.
  Duration due_{};
  bool has_failed_ = false;
};

}  // namespace tw::client

#pragma once

// What the commands that talk to a running federation have in common.

#include <fmt/core.h>

#include <filesystem>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/json.hpp"
#include "cli/command.hpp"
#include "client/operator.hpp"
#include "tagwarden/time.hpp"

namespace tw::cli {

/// The exit code when part of the federation is out of reach or unwell, so that trying later may help.
inline constexpr int exit_unavailable = 2;

class ConnectOptions {
 public:
  ConnectOptions() = default;
  /// For a command that calls another.
  ConnectOptions(std::vector<std::string> addresses, std::string identity, std::string timeout)
      : connect_(std::move(addresses)), identity_(std::move(identity)), timeout_(std::move(timeout)) {}

  void add_to(CLI::App& command, const std::string& default_timeout, const std::string& timeout_help);

  [[nodiscard]] std::vector<std::string> addresses() const;
  /// The same by the names of their nodes. Empty without a cluster file.
  [[nodiscard]] std::map<std::string, std::string> named_addresses() const;
  /// Empty if none was given.
  [[nodiscard]] const std::string& cluster_file() const { return cluster_; }
  [[nodiscard]] Duration timeout() const;
  /// Empty if there are no certificates.
  [[nodiscard]] std::filesystem::path identity() const;
  /// Waits for a node to answer.
  [[nodiscard]] client::Operator as_operator() const {
    return {addresses(), {.timeout = timeout(), .identity = identity()}};
  }

 private:
  std::string cluster_;
  std::vector<std::string> connect_;
  std::string identity_;
  std::string timeout_;
};

/// Makes `work` the command's callback, and turns an Unavailable into its exit code.
void set_client_callback(CLI::App& command, std::function<void()> work);

/// An option that is no less than zero. `value` is its default, and outlives the command.
void add_duration(CLI::App& command, const std::string& name, Duration& value, const std::string& help);

/// Prints the first few, indented.
void print_reasons(const std::vector<std::string>& reasons);

/// Prints a line on standard error.
void remark(const std::string& text);

}  // namespace tw::cli

#pragma once

#include "cli/connect.hpp"
#include "cli/publish_input.hpp"

namespace tw::cli {

struct PublishOptions {
  ConnectOptions connect;
  std::string port;
  std::string input;
  std::string session;
  std::string pool;
  std::string holder;
  std::string spool;
  std::string then;
  std::string keep = "168h";
  std::uint64_t discard = 0;
};

/// `publish --spool`.
void publish_spooled(const PublishOptions& options, WatchfulInput& input);

}  // namespace tw::cli

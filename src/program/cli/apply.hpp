#pragma once

#include "change/carry.hpp"
#include "cli/connect.hpp"

namespace tw::cli {

struct ApplyOptions {
  ConnectOptions connect;
  std::string file;
  change::Drops drops;
  bool may_stop = false;
  bool may_lock_out = false;
  Duration trial = std::chrono::seconds{2};
  bool dry_run = false;
  bool json = false;
};

/// The whole of `tagwarden apply`. Returns whether the file is in force. Throws Error and Unavailable.
bool apply_and_print(const ApplyOptions& options);

}  // namespace tw::cli

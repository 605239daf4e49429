#pragma once

#include <csignal>

namespace tw::os {

/// As `nohup` has it for SIGHUP.
inline bool is_ignored(int signal) {
  struct sigaction action {};
  return ::sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

}  // namespace tw::os

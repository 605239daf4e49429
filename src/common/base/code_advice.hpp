#pragma once

#include "base/code_id.hpp"

namespace tw {

/// What to do for a node that cannot make a shard's last steps again.
inline std::string how_to_supply(CodeId code, std::string_view node) {
  if (code == unknown_code) {
    return fmt::format(
        "Tagwarden 0.1.0 did not log which code made its last steps. Start the nodes once with the same "
        "handlers as then, and `--stand-in-for {}`.",
        code_name(code));
  }
  return fmt::format(
      "{1} fetches it from any node that has it. If none has, copy code/{0} into its data folder from a "
      "backup. "
      "If the folder is there, the node's log says why it does not load. If the code is lost for good, start "
      "the "
      "node with `--stand-in-for {0} --module FILE` for steps that are logged, and use `tagwarden mend` for "
      "new ones.",
      code_name(code), node);
}

}  // namespace tw

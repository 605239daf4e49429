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
      "Copy code/{0} into the data folder of {1} from a node that has it, or start it with that module. "
      "If the folder is there, the node's log says why it does not load. "
      "For Python, put the module's earlier files back until that work is done, or pass "
      "`--stand-in-for {0}`.",
      code_name(code), node);
}

}  // namespace tw

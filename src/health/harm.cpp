#include "health/harm.hpp"

#include <algorithm>

namespace tw::health {
namespace {

/// These spread from any cause that lasts.
bool is_effect(Kind kind) {
  return kind == Kind::overdue || kind == Kind::budget_missed || kind == Kind::no_room ||
         kind == Kind::window_cut;
}

bool explains(const Trouble& earlier, const Trouble& trouble) {
  if (is_effect(trouble.kind)) return earlier.kind != Kind::earlier_code;
  if (earlier.kind != trouble.kind) return false;
  if (trouble.kind == Kind::quarantine) return earlier.federate == trouble.federate;
  return (trouble.kind != Kind::unreachable && trouble.kind != Kind::halted) ||
         earlier.nodes == trouble.nodes;
}

}  // namespace

operate::Objections harm_since(const Verdict& before, const Verdict& now) {
  operate::Objections harm;
  for (const Trouble& trouble : now.troubles) {
    // A node keeps its code through a restart.
    if (trouble.kind == Kind::earlier_code) continue;
    if (std::ranges::any_of(before.troubles,
                            [&](const Trouble& earlier) { return explains(earlier, trouble); }))
      continue;
    const bool lasts = trouble.kind == Kind::quarantine || trouble.kind == Kind::halted;
    (lasts ? harm.lasting : harm.passing).push_back(trouble.text);
  }
  return harm;
}

}  // namespace tw::health

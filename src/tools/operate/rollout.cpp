#include "operate/rollout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/replaced_code.hpp"

namespace tw::operate {

void review_rollout(const client::Survey& survey, const Turns& turns, Objections& objections) {
  for (ShardId id = 0; id < survey.shards.size(); ++id) {
    const client::ShardState& shard = survey.shards[id];
    const client::CopyState* leader = shard.leader();
    const auto copies_on = [&](const std::set<std::string>& names) {
      return std::ranges::count_if(shard.copies, [&](const client::CopyState& copy) {
        return names.contains(survey.nodes[copy.node].entry.name);
      });
    };
    for (const client::CopyState& copy : shard.copies) {
      if (&copy != leader && copy.has_unfit_code() &&
          turns.taken.contains(survey.nodes[copy.node].entry.name))
        objections.lasting.push_back(copy.status->code.refusal);
    }
    if (leader == nullptr || copies_on(turns.taken) == 0 || copies_on(turns.to_come) > 0) continue;
    const protocol::CodeStatus& code = leader->status->code;
    const auto unreplaced = [&](std::vector<CodeId> own) {
      std::erase_if(own, [&](CodeId each) { return is_replaced(each, code.replaced, code.wanted); });
      return own;
    };
    const auto other = std::ranges::find_if(shard.copies, [&](const client::CopyState& copy) {
      return copy.status && !copy.status->code.own.empty() &&
             unreplaced(copy.status->code.own) != unreplaced(code.own);
    });
    const auto is_own = [&](CodeId running) { return std::ranges::count(code.wanted, running) > 0; };
    if (other != shard.copies.end()) {
      if (!turns.to_come.empty() || copies_on(turns.taken) < std::ssize(shard.copies)) continue;
      objections.lasting.push_back(
          fmt::format("shard {} may still run earlier code, since {} and {} have different modules. Give "
                      "every host the same files",
                      id, survey.nodes[leader->node].entry.name, survey.nodes[other->node].entry.name));
    } else if (!code.refusal.empty()) {
      objections.lasting.push_back(code.refusal);
    } else if (!std::ranges::all_of(code.running, is_own)) {
      objections.passing.push_back(fmt::format("shard {} still runs its earlier code", id));
    }
  }
}

std::vector<std::string> describe_unused_modules(
    const client::Survey& survey, const std::set<std::string>& nodes,
    const std::map<std::string, std::vector<CodeId>>& passed_over) {
  std::map<CodeId, std::set<std::string>> unused;
  std::set<CodeId> applied;
  bool has_devices = false;
  for (const client::ShardState& shard : survey.shards) {
    if (shard.leader() == nullptr) continue;
    const protocol::CodeStatus& code = shard.leader()->status->code;
    applied.insert(code.wanted.begin(), code.wanted.end());
    has_devices |= code.replaced.empty();
    for (const client::CopyState& copy : shard.copies) {
      const std::string& name = survey.nodes[copy.node].entry.name;
      if (!copy.status || !nodes.contains(name) || passed_over.contains(name)) continue;
      for (const CodeId own : copy.status->code.own) {
        if (is_replaced(own, code.replaced, code.wanted) && std::ranges::count(code.wanted, own) == 0)
          unused[own].insert(name);
      }
    }
  }
  std::vector<std::string> lines;
  lines.reserve(unused.size());
  for (const auto& [code, names] : unused) {
    lines.push_back(
        fmt::format("the module {} on {} is not used, since an `apply` has replaced it or gone back from it. "
                    "To run it, apply it",
                    code_name(code), fmt::join(names, ", ")));
  }
  std::map<CodeId, std::set<std::string>> hosts;
  for (const auto& [name, codes] : passed_over) {
    for (const CodeId code : codes) hosts[code].insert(name);
  }
  for (const auto& [code, names] : hosts) {
    if (applied.contains(code) && !has_devices) continue;
    lines.push_back(fmt::format(
        "the module {} on {} is not used{}, since a restore or an `apply` has replaced it. {}",
        code_name(code), fmt::join(names, ", "),
        applied.contains(code) ? " by any driver or sink with a command_period" : "",
        applied.contains(code)
            ? "To run it there too, use `apply --stop`"
            : "To run it, apply it, with --stop if it has a driver or a sink with a command_period"));
  }
  return lines;
}

}  // namespace tw::operate

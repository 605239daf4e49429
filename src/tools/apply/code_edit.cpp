#include "apply/code_edit.hpp"

#include "apply/stages.hpp"
#include "order/settings.hpp"

namespace tw::apply {

CodeEdit::CodeEdit(const Plan& stored, const history::AppliedCode& in_force, const RunningCode& running,
                   const CodeByType& wanted) {
  constexpr std::size_t tried_of_a_type = 3;
  CodeByType earlier;
  for (const history::TypeCode& each : in_force.types) earlier[each.type] = each.code;
  std::set<std::string> differing;
  for (const auto& [type, code] : running.wanted) {
    // A leader that names a replaced module has only yet to hear of the version in force.
    if (std::ranges::count(in_force.replaced, code) > 0 || differing.contains(type)) continue;
    earlier[type] = code;
    if (wanted.contains(type) && wanted.at(type) != code) differing.insert(type);
  }

  const std::vector<bool> takes_common_tags = find_takers_of_common_tags(stored);
  std::map<std::string, std::size_t> tried;  // Every type that can get code live has an entry.
  std::map<std::string, std::size_t> witnesses;
  for (const auto [shard, position] : stored.placements) {
    const FederateSpec& federate = stored.shards[shard].federates[position];
    const std::string& type = stored.shards[shard].types[federate.type].name;
    if (!wanted.contains(type)) continue;
    std::size_t& count = tried[type];
    // No leader has told of a type whose shards are all down.
    const CodeId code = wanted.at(type);
    if (earlier.contains(type) ? earlier[type] == code : running.started_with.contains(code)) continue;
    CodeId& replaced = replacements_[code];
    if (earlier.contains(type)) replaced = earlier[type];
    if (!order::has_live_params(stored.shards[shard], federate)) continue;  // `restart` moves it.
    changing_.push_back(federate.id);
    if (!takes_common_tags[federate.id] && count++ < tried_of_a_type) tried_on_.push_back(federate.id);
    if (takes_common_tags[federate.id] && witnesses[type]++ < tried_of_a_type)
      later_witnesses_.push_back(federate.id);
  }

  // A node that restarts with the new files in place must heed a way back too.
  std::set<CodeId> replaced = running.started_with;
  replaced.insert(in_force.replaced.begin(), in_force.replaced.end());
  for (const auto& [type, count] : tried) {
    if (earlier.contains(type)) before_.types.push_back({type, earlier[type]});
    after_.types.push_back({type, wanted.at(type)});
    replaced.insert(wanted.at(type));
  }
  before_.replaced = after_.replaced = {replaced.begin(), replaced.end()};
}

history::AppliedCode CodeEdit::trial(Duration lasts) const {
  history::AppliedCode code = before_;
  code.tried = after_.types;
  code.tried_on = tried_on_;
  code.trial_lasts = lasts;
  return code;
}

}  // namespace tw::apply

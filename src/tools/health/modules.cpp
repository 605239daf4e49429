#include "health/modules.hpp"

namespace tw::health {

std::map<CodeId, ModuleUse> modules_in_use(const client::Survey& survey) {
  std::map<CodeId, ModuleUse> modules;
  for (const client::ShardState& shard : survey.shards) {
    for (const client::CopyState& copy : shard.copies) {
      if (copy.status && copy.status->code.lacking)
        modules[*copy.status->code.lacking].lacking_on.insert(copy.node);
    }
    if (shard.leader() == nullptr) continue;
    const protocol::CodeStatus& code = shard.leader()->status->code;
    for (const CodeId module : code.scheduled) modules.try_emplace(module);
    for (const auto& [module, federates] : code.in_force) modules[module].federates += federates;
    for (const auto& [federate, module] : code.waiting)
      modules[module].lacking_on.insert(shard.leader()->node);
  }
  return modules;
}

std::vector<std::string> mended_federates(const client::Survey& survey, const FederateName& federate_name) {
  std::vector<std::string> names;
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    const client::CopyState* leader = survey.shards[shard].leader();
    if (leader == nullptr) continue;
    for (const std::uint32_t federate : leader->status->code.mended)
      names.push_back(federate_name(shard, federate));
  }
  return names;
}

std::vector<TypeCode> confirmed_modules(const client::Survey& survey) {
  const protocol::ShardStatus* latest = nullptr;
  for (const client::ShardState& shard : survey.shards) {
    if (shard.leader() == nullptr) continue;
    const protocol::ShardStatus& status = *shard.leader()->status;
    if (latest == nullptr || status.settings.version > latest->settings.version) latest = &status;
  }
  return latest == nullptr ? std::vector<TypeCode>{} : latest->code.confirmed;
}

std::set<DeviceBehind> devices_behind(const client::Survey& survey, const std::vector<TypeCode>& confirmed) {
  std::set<DeviceBehind> behind;
  for (const client::ShardState& shard : survey.shards) {
    for (const client::CopyState& copy : shard.copies) {
      // Only the first copy of a pinned shard ever opens a device.
      if (!copy.status || (shard.pinned && &copy != &shard.copies.front())) continue;
      for (const auto& [type, runs] : copy.status->code.devices) {
        const CodeId latest = module_of(confirmed, type);
        if (latest != unknown_code && runs != unknown_code && latest != runs)
          behind.insert({copy.node, type, runs, latest});
      }
    }
  }
  return behind;
}

}  // namespace tw::health

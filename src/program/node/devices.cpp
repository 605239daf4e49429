#include "node/devices.hpp"

#include <map>

#include "base/error.hpp"
#include "folder/modules.hpp"
#include "module/load.hpp"
#include "order/binding.hpp"

namespace tw::node {

std::vector<TypeCode> of_own_devices(std::span<const TypeCode> types, std::span<const ShardSpec> shards,
                                     NodeId self) {
  std::vector<TypeCode> own;
  for (const ShardSpec& shard : shards) {
    if (!shard.pinned || shard.copies.front().node != self) continue;
    for (const FederateSpec& federate : shard.federates) {
      const abi::TypeInfo& type = shard.types[federate.type];
      const TypeCode entry{type.name, module_of(types, type.name)};
      if (!order::has_schedule(shard, federate) && entry.code != unknown_code &&
          std::ranges::count(own, entry) == 0)
        own.push_back(entry);
    }
  }
  return own;
}

abi::Catalog load_devices(const std::filesystem::path& folder, std::span<const TypeCode> types,
                          const std::function<abi::Catalog(CodeId)>& shared) {
  std::map<CodeId, abi::Catalog> modules;
  abi::Catalog devices;
  for (const auto& [name, code] : types) {
    if (!modules.contains(code)) {
      const module::Source source = module::read_kept(folder::module_path(folder, code));
      modules[code] = source.is_python() ? module::load_for_devices(source) : shared(code);
    }
    for (const auto& type : modules[code].types) {
      if (type->info().name == name) devices.types.push_back(type);
    }
    if (devices.find(name) == nullptr) throw Error("the module {} has no type {}", code_name(code), name);
    if (modules[code].interpreter != nullptr) devices.interpreter = modules[code].interpreter;
  }
  return devices;
}

}  // namespace tw::node

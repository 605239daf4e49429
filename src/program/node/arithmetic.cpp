#include "node/arithmetic.hpp"

#include <fmt/format.h>

#include "folder/packed_file.hpp"
#include "node/imports.hpp"
#include "node/logging.hpp"
#include "node/measure_arithmetic.hpp"

namespace tw::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* arithmetic_file = "arithmetic";

/// Sinks and ingress ports are never run again.
bool makes_steps(const ShardSpec& shard) {
  return std::ranges::count(shard.types, abi::Kind::federate, &abi::TypeInfo::kind) > 0;
}

bool holds_steps(const folder::DataFolder& folder, std::span<const ShardSpec> shards) {
  return std::ranges::any_of(shards, [&](const ShardSpec& shard) {
    const fs::path log = folder.log_path(shard.id);
    return makes_steps(shard) && exists(log) && storage::has_log(*storage::open_disk(log)) &&
           folder.read_log(shard.id).last() > 0;
  });
}

}  // namespace

void settle_arithmetic(net::Station& station, const folder::DataFolder& folder,
                       std::span<const ShardSpec> shards, bool runs_python) {
  station.arithmetic = measure_arithmetic(imported_symbols(folder.path(), runs_python));
  for (const ShardSpec& shard : shards) {
    if (!makes_steps(shard)) continue;
    for (const WorkerAddress copy : shard.copies) station.computing_alike.insert(copy.node);
  }

  const fs::path file = folder.path() / arithmetic_file;
  const LastArithmetic now{folder.identity().generation, station.arithmetic};
  if (exists(file)) {
    const auto last = folder::load<LastArithmetic>(file, 0);
    if (to_bytes(last) == to_bytes(now)) return;
    const std::vector<std::string> differences = now.arithmetic.differences_from(last.arithmetic);
    if (last.generation == now.generation && !differences.empty() && holds_steps(folder, shards)) {
      throw Error(
          "this host would compute other bytes than those in its logs. These differ: {}. It has {}, and last "
          "ran "
          "with {}. Run it as before until `tagwarden stop` is complete. To go on at the risk of a "
          "quarantine or of "
          "other outputs for the last second, delete {}",
          fmt::join(differences, ", "), now.arithmetic.host, last.arithmetic.host, file.string());
    }
  }
  try {
    folder::store(file, now, 0);
  } catch (const storage::DiskFull& full) {
    station.warn(full.what());  // A node with a full disk still starts.
  }
}

void forget_arithmetic(const folder::DataFolder& folder) {
  try {
    const std::unique_ptr<storage::Disk> disk = storage::open_disk(folder.path());
    disk->remove(arithmetic_file);
    disk->sync_names();
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());  // The next start is merely stricter than it need be.
  }
}

}  // namespace tw::node

#include "mqtt/oversized.hpp"

#include <xxhash.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "mqtt/payload.hpp"

namespace tw::mqtt {
namespace {

constexpr std::size_t most_stem_bytes = 200;
constexpr const char* dropped_file = "dropped.jsonl";
constexpr std::uint64_t most_dropped_bytes = std::uint64_t{1} << 30U;

/// An id may be longer than a file's name. It is in the file too.
std::string stem_for(const std::string& id) {
  std::string stem = boost::replace_all_copy(id, "/", "%2F");
  if (stem.size() <= most_stem_bytes) return stem;
  const XXH128_hash_t hash = XXH3_128bits(id.data(), id.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

}  // namespace

std::filesystem::path set_aside(const std::filesystem::path& folder, const Received& event) {
  const std::string name = stem_for(event.id()) + ".json";
  const std::string text = write_payload(Format::envelope, event, std::nullopt) + '\n';
  storage::make_directory(folder);
  storage::write_atomically(*storage::open_disk(folder), name, Bytes{text.begin(), text.end()});
  return folder / name;
}

std::string dropped_line(const std::string& topic, ByteView payload, const std::string& cause) {
  using Json = nlohmann::ordered_json;
  const std::string bytes{payload.begin(), payload.end()};
  Json line{{"topic", topic}, {"cause", cause}};
  try {
    static_cast<void>(Json(bytes).dump());
    line["payload"] = bytes;
  } catch (const Json::type_error&) {
    line["payload_hex"] = boost::algorithm::hex_lower(bytes);
  }
  return line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::unique_ptr<storage::File> open_to_add(const std::filesystem::path& folder, const std::string& name) {
  using storage::Access, storage::Caching;
  storage::make_directory(folder);
  const std::unique_ptr<storage::Disk> disk = storage::open_disk(folder);
  std::unique_ptr<storage::File> file = disk->open(name, Access::write, Caching::cached);
  if (!file) {
    file = disk->open(name, Access::create, Caching::cached);
    disk->sync_names();
  }
  return file;
}

void add_to_dropped(const std::filesystem::path& folder, const std::string& lines) {
  const std::unique_ptr<storage::File> file = open_to_add(folder, dropped_file);
  const std::uint64_t size = file->size();
  if (size > most_dropped_bytes)
    throw Error("{} has over 1 GiB; move it away", (folder / dropped_file).string());
  file->write(size, Bytes{lines.begin(), lines.end()});
  file->sync();
}

}  // namespace tw::mqtt

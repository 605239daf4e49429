#include "mqtt/oversized.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "mqtt/payload.hpp"
#include "storage/disk.hpp"

namespace tw::mqtt {

std::filesystem::path set_aside(const std::filesystem::path& folder, const Received& event) {
  const std::string name = boost::replace_all_copy(event.id(), "/", "%2F") + ".json";
  const std::string text = write_payload(Format::envelope, event, std::nullopt) + '\n';
  storage::make_directory(folder);
  storage::write_atomically(*storage::open_disk(folder), name, Bytes{text.begin(), text.end()});
  return folder / name;
}

}  // namespace tw::mqtt

#include <fmt/format.h>

#include <random>

#include "folder/data_folder.hpp"

namespace tw::folder {

std::string Identity::text() const { return fmt::format("{:02x}", fmt::join(id, "")); }

Identity new_identity(std::uint64_t plan_fingerprint, std::int64_t origin_ns) {
  Identity identity{.origin_ns = origin_ns, .plan_fingerprint = plan_fingerprint};
  std::random_device random;
  for (std::uint8_t& byte : identity.id) byte = static_cast<std::uint8_t>(random());
  return identity;
}

}  // namespace tw::folder

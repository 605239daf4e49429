#include "os/boot.hpp"

#include <xxhash.h>

#include <fstream>

#include "base/error.hpp"

namespace tw::os {

std::string kernels_boot_id() {
  const char* const file = "/proc/sys/kernel/random/boot_id";
  std::string id;
  if (!(std::ifstream{file} >> id)) throw Error("cannot read {}, which is needed to tell ages", file);
  return id;
}

std::uint64_t boot_clock_id(std::string_view user) {
  std::string offsets;
  std::getline(std::ifstream{"/proc/self/timens_offsets"}, offsets, '\0');
  const std::string name = fmt::format("{} {} {}", kernels_boot_id(), user, offsets);
  return XXH3_64bits(name.data(), name.size());
}

}  // namespace tw::os

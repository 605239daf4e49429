#include "shard/retain/room.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

namespace tw::shard {
namespace {

/// So one copy leaves a ninth of its disk free.
constexpr std::uint64_t most_per_free_byte = 8;
constexpr std::uint64_t endless = std::numeric_limits<std::uint64_t>::max() / most_per_free_byte;

}  // namespace

std::uint64_t Room::disk_limit(std::uint64_t reserved) const {
  const std::uint64_t free =
      std::min({log_.free_bytes(), consensus_.followers_free_bytes().value_or(endless), endless});
  return (free - std::min(free, reserved)) * most_per_free_byte;
}

std::uint64_t Room::quota() const { return has_backlog() ? std::min(quota_, disk_limit(reserve)) : quota_; }

std::string Room::describe_quota() const {
  return fmt::format("its log is at its quota of {} bytes{}", quota(),
                     quota() < quota_ ? ", lowered because the disk is nearly full" : "");
}

}  // namespace tw::shard

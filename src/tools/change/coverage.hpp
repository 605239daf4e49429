#pragma once

#include "change/files.hpp"

namespace tw::change {

enum class Coverage : std::uint8_t { too_few, doubtful, enough };

/// Whether a change may do without the other nodes, which may be running. It is `doubtful` if each shard has
/// a majority here, but only by counting a disk that may be old, or a copy that may have lost its place.
Coverage coverage_of(const Plan& before, std::span<const Export> exports);

}  // namespace tw::change

#pragma once

#include "tagwarden/bytes.hpp"

namespace tw::history {

/// One zstd frame.
Bytes compress(ByteView bytes);
/// Throws DecodeError, also for more than a state may have.
Bytes expand(ByteView compressed);

}  // namespace tw::history

#pragma once

#include "history/notes.hpp"

namespace tw::order {

/// It is small if the two have most in common, even at other offsets.
history::Delta delta_between(ByteView before, ByteView after);

/// Throws DecodeError if it does not fit `before`.
Bytes apply_delta(ByteView before, const history::Delta& delta);

std::uint32_t checksum_of(ByteView bytes);

}  // namespace tw::order

#pragma once

// A subscription's cursor as text: "9f3a51c07be2d846-120.3-88.0" is a fingerprint of the federation and the
// ports, then a place in each shard's stream. The places mean nothing for other ports, hence the fingerprint.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "history/notes.hpp"

namespace tw::client {

std::string cursor_text(std::uint64_t fingerprint, std::span<const history::Cursor> places);

/// Throws ClientError for malformed text, or for another subscription's.
std::vector<history::Cursor> parse_cursor(std::string_view text, std::uint64_t fingerprint,
                                          std::size_t shards);

}  // namespace tw::client

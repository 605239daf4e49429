#pragma once

#include <functional>
#include <optional>

#include "tagwarden/bytes.hpp"

namespace tw::client::spooled {

/// One row of a spool's file. SQLite checks neither its rows nor the way to them, so a piece has a checksum
/// and says which it is. It lies within one page, where it can be found without SQLite.
struct Piece {
  static constexpr std::size_t most_bytes = 1'950;  // Two fill a page.

  std::int64_t row = 0;
  std::int64_t commit = 0;  // Higher for each later one.
  bool is_last = false;     // Of its record.
  Bytes content;
};

Bytes seal(const Piece& piece);
/// The intact piece that the bytes begin with, if there is one.
std::optional<Piece> unseal(ByteView bytes);
void find_pieces(ByteView page, const std::function<void(Piece)>& found);

}  // namespace tw::client::spooled

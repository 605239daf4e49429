#include "client/cursor_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "protocol/client_messages.hpp"
#include "tagwarden/client_error.hpp"

namespace tw::client {

std::string cursor_text(std::uint64_t fingerprint, std::span<const history::Cursor> places) {
  std::string text = fmt::format("{:016x}", fingerprint);
  for (const history::Cursor place : places)
    fmt::format_to(std::back_inserter(text), "-{}.{}", place.index, place.taken);
  return text;
}

std::vector<history::Cursor> parse_cursor(std::string_view text, std::uint64_t fingerprint,
                                          std::size_t shards) {
  const char* const end = text.data() + text.size();
  std::uint64_t owner = 0;
  const char* next = std::from_chars(text.data(), text.data() + text.size(), owner, 16).ptr;
  std::vector<history::Cursor> places;
  while (next != end) {
    history::Cursor& place = places.emplace_back();
    next = std::from_chars(next + 1, end, place.index).ptr;
    if (next != end) next = std::from_chars(next + 1, end, place.taken).ptr;
  }
  // Only text that is written back the same is well formed.
  if (places.empty() || cursor_text(owner, places) != text) {
    throw ClientError(fmt::format("\"{:.80}\" is not a cursor", text));
  }
  if (owner != fingerprint || places.size() != shards) {
    throw ClientError(
        "the cursor comes from another federation, or from a subscription to other ports, or from before a "
        "change to the federation. A durable subscriber keeps its place through a change, and needs no "
        "cursor");
  }
  if (std::ranges::count(places, protocol::earliest_cursor) > 0)
    throw ClientError("the cursor does not say where one of its shards was, so messages could be missed");
  return places;
}

}  // namespace tw::client

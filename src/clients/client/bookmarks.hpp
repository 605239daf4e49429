#pragma once

#include "history/notes.hpp"
#include "tagwarden/client_publisher.hpp"

namespace tw::client {

/// What each of a Client's publishers can do besides, for a program that relays another system's messages.
class BookmarkingPublisher : public Publisher {
 public:
  /// A named session without `replays` keeps the bookmark for that port, if and only if the message is saved.
  /// One that would be stamped after `last_stamp` is left out, but counts as saved.
  virtual std::uint64_t send_with(const std::optional<history::Bookmark>& bookmark, const RawPort& port,
                                  const Outgoing& message, std::optional<Time> last_stamp) = 0;
  /// How many were left out since the last call. It misses those whose answer was lost with a connection.
  virtual std::uint64_t take_expired() = 0;
  /// The last that earlier publishers of the session saved there.
  virtual std::optional<history::Bookmark> bookmark_on(const RawPort& port) = 0;
  /// For each port, where in its schema it refuses one key twice.
  virtual std::vector<std::vector<std::uint32_t>> dicts_of(std::span<const RawPort> ports) = 0;
};

}  // namespace tw::client

#pragma once

#include "history/notes.hpp"
#include "tagwarden/client_publisher.hpp"

namespace tw::client {

/// What each of a Client's publishers can do besides, for a program that relays another system's messages.
class BookmarkingPublisher : public Publisher {
 public:
  /// A named session without `replays` keeps the bookmark for that port, if and only if the message is saved.
  virtual std::uint64_t send_with(const std::optional<history::Bookmark>& bookmark, const RawPort& port,
                                  const Outgoing& message) = 0;
  /// The last that earlier publishers of the session saved there.
  virtual std::optional<history::Bookmark> bookmark_on(const RawPort& port) = 0;
};

}  // namespace tw::client

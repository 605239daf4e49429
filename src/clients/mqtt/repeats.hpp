#pragma once

// Tells a message that comes again from a new one that is equal to it. It does no I/O.
//
// Messages are saved in rounds, and a round begins only when the broker has read the acknowledgements of the
// last. With each message, its port saves a bookmark: the round, and the message's packet identifier and
// hash. A broker resends in order and under the same identifiers. So if a port's bookmarked message comes
// again, it and that port's resends before it are saved, and those after it are not. Only the first round
// of resends can be saved: an equal message further on has the same identifier because they have wrapped.

#include <span>
#include <unordered_map>

#include "history/notes.hpp"
#include "mqtt/packets.hpp"

namespace tw::mqtt {

using PortHandle = std::uint32_t;

/// The most messages that are saved and not known to be acknowledged.
inline constexpr std::size_t round_size = 256;

/// Of the topic and the payload.
std::uint64_t content_of(const Message& message);

class Repeats {
 public:
  enum class Verdict : std::uint8_t { fresh, saved, copy };

  struct Candidate {
    const Message* message = nullptr;
    PortHandle port = 0;
    Verdict verdict = Verdict::fresh;
  };

  /// What an earlier bridge has left.
  void restore(PortHandle port, const history::Bookmark& bookmark);
  [[nodiscard]] bool has_bookmarks() const { return !marks_.empty(); }
  /// Whether the broker may resend what is saved.
  [[nodiscard]] bool in_doubt() const;

  void begin_connection() { latest_.clear(); }
  /// The broker has nothing of what it sent before.
  void forget_session();
  /// Gives each its verdict. A broker may send a copy for each subscription that matches, side by side. So a
  /// message is one if the last of its topic was equal, and came by other subscriptions.
  /// A connection's first round `may_be_saved`, and must have all that was resent of the last.
  void judge(std::span<Candidate> round, bool may_be_saved);
  /// What to save with it. Nothing if no broker would send it again.
  std::optional<history::Bookmark> mark(PortHandle port, const Message& message);
  /// The broker has read the round's acknowledgements.
  void end_round() { ++round_; }
  /// Whether a saved bookmark has been open so long that its identifier might come round before a pause.
  [[nodiscard]] bool must_close() const;
  /// What to save on a port, so that no later bridge takes an equal message for one of an ended round.
  history::Bookmark close(PortHandle port);

 private:
  struct Mark {
    std::uint64_t round = 0;
    std::uint64_t content = 0;
    std::uint32_t subscription = 0;
    std::uint16_t packet = 0;
    std::uint16_t open = 0;  // Its message belongs to that round.
  };

  struct Copies {
    std::uint64_t content = 0;
    std::vector<std::uint32_t> subscriptions;
  };

  [[nodiscard]] bool is_open(const Mark& mark) const { return mark.open != 0 && mark.round == round_; }
  bool is_copy(const Candidate& candidate, std::uint64_t content);

  std::uint64_t round_ = 0;
  std::optional<std::uint64_t> open_round_;  // That a later bridge would take to be in doubt.
  std::unordered_map<PortHandle, Mark> marks_;
  std::unordered_map<std::string, Copies> latest_;  // By topic, on this connection.
};

}  // namespace tw::mqtt

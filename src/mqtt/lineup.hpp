#pragma once

// The messages that are read and not yet saved, in the order of their first coming. It does no I/O.
//
// It outlasts a connection, whose messages then become *strays*: a broker that died may never have stored the
// last of them, and one at QoS 0 never comes again. A resend takes its stray's place. A stray is lost once a
// later message has come, or the broker has no more to send.

#include <deque>
#include <functional>
#include <list>
#include <map>

#include "mqtt/repeats.hpp"

namespace tw::mqtt {

/// The most messages that are saved and not known to be acknowledged.
inline constexpr std::size_t round_size = 256;

class Lineup {
 public:
  /// What to do with a stray that is lost.
  enum class Need : std::uint8_t {
    save,
    save_if_session_is_lost,  // Otherwise it has expired, or comes under another identifier.
    none,
  };

  struct Entry {
    Message message;
    Need need = Need::save;
    bool is_of_last_round = false;
  };

  using PortAndTag = std::pair<PortHandle, Tag>;

  /// The broker has stored the first `stored` of them.
  void add(std::deque<Message> messages, std::size_t stored);
  /// Sorts each port's messages among the places that they have.
  void sort(const std::function<std::optional<PortAndTag>(const Message&)>& tag_of);
  /// `all_resent` says that the broker has had room to resend all that it has.
  std::vector<Message> take_round(bool all_resent);

  /// Lets `review` change the needs of the connection's messages, which then become strays.
  void end_connection(const std::function<void(std::span<Entry* const>)>& review);
  /// The broker has lost the session, and all that it had stored.
  void give_up_on_broker();

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  /// Whether any message of this connection is owed an acknowledgement.
  [[nodiscard]] bool holds_unacknowledged() const;
  /// Whether there is a stray that perhaps nobody else has.
  [[nodiscard]] bool holds_only_copy() const;
  /// Whether all of them could be saved as part of the last round.
  [[nodiscard]] bool fits_last_round() const;
  std::list<Entry> take_all();

 private:
  using Identity = std::pair<std::uint16_t, std::uint64_t>;

  static Identity identity_of(const Message& message) { return {message.packet, content_of(message)}; }
  void add_resend(Entry entry);
  void index();

  std::list<Entry> entries_;
  std::map<Identity, Entry*> awaited_;
  std::vector<Identity> last_round_;  // The broker may resend these, which came before all strays.
  std::size_t last_round_bytes_ = 0;
};

}  // namespace tw::mqtt

#pragma once

// The messages that are read and not yet saved, in the order of their first coming. It does no I/O.
//
// It outlasts a connection, whose messages then become *strays*: a broker that died may never have stored the
// last of them, and one at QoS 0 never comes again. A resend takes its stray's place. A stray is lost once a
// later message has come, or the broker has no more to send.
//
// Mosquitto may have more under way than there are packet identifiers, so an identifier and a content do not
// name one message. Resends come in order, and are matched in order.

#include <deque>
#include <functional>
#include <list>
#include <map>

#include "mqtt/repeats.hpp"

namespace tw::mqtt {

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
  /// Shows those that a round would bring as things stand, in their order.
  void visit(const std::function<void(Message&)>& visitor);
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

  struct Slot : Entry {
    std::int64_t arrival = 0;    // Counts the messages at QoS 1, in the broker's order.
    bool is_superseded = false;  // The broker has given its identity to a new message.
  };

  static Identity identity_of(const Message& message) { return {message.packet, content_of(message)}; }
  static bool may_be_resent(const Slot& slot);
  void append(Entry entry);
  void add_resend(Entry entry);
  void supersede(const Identity& identity);
  void index();

  std::list<Slot> entries_;
  std::map<std::pair<Identity, std::int64_t>, Slot*> awaited_;  // By arrival too.
  std::int64_t arrivals_ = 0;
  std::int64_t resent_to_ = 0;        // The arrival that this connection's resends have reached.
  bool is_past_last_round_ = true;    // This connection resends no more of it.
  std::vector<Identity> last_round_;  // The broker may resend these, which came before all strays.
  std::size_t last_round_bytes_ = 0;
};

}  // namespace tw::mqtt

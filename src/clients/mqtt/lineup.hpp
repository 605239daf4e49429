#pragma once

// The messages that are read and not yet saved, in the order of their first coming. It does no I/O.
//
// It outlasts a connection, whose messages then become *strays*: a broker that died may never have stored the
// last of them, and one at QoS 0 never comes again. Nothing waits for a resend. If that of a stray with an
// identity comes in time, it takes the stray's place, and otherwise the port finds that it is a repeat.

#include <deque>
#include <list>
#include <set>

#include "mqtt/packets.hpp"
#include "mqtt/routing.hpp"

namespace tw::mqtt {

/// The most messages of a connection that are saved and not known to be acknowledged.
inline constexpr std::size_t round_size = 256;

/// Of the topic and the payload.
history::MessageId id_of(const Message& message);

class Lineup {
 public:
  explicit Lineup(const Routing& routing) : routing_(routing) {}

  /// The broker has stored the first `stored` of them.
  void add(std::deque<Message> messages, std::size_t stored);
  /// Sorts each tagged port's messages among the places that they have.
  void sort_by_tag();
  void visit(const std::function<void(Message&)>& visitor);
  /// A stray comes with no packet, since it is owed no acknowledgement.
  std::vector<Message> take_round();

  /// The first of the next round that may be in its last second. Mosquitto sends no expiry with such a one.
  [[nodiscard]] const Message* first_that_may_expire() const;

  void end_connection();
  /// The broker has lost the session, so it resends none of the strays.
  void give_up_on_broker();
  /// Drops the strays that would be saved twice if the broker resent them. Those that it may lack stay, or
  /// are returned if their ports could not keep so many ids.
  std::vector<Message> leave_to_broker();

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] bool holds_strays() const;

 private:
  struct Entry {
    Message message;
    const Routing::Target* target = nullptr;
    bool is_stored = false;
  };
  using Place = std::list<Entry>::iterator;

  void index();
  [[nodiscard]] bool may_expire(const Entry& entry) const;

  const Routing& routing_;
  std::list<Entry> entries_;
  std::set<const Routing::Target*> with_expiry_;  // The stamped ports for which any message has had one.
  std::map<history::MessageId, Place> strays_;    // Those with an identity.
  std::deque<Place> behind_strays_;               // Owed an acknowledgement before any later resend is.
};

}  // namespace tw::mqtt

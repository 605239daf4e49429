#pragma once

#include <set>

#include "mqtt/inbox.hpp"

namespace tw::mqtt {

/// Messages that were read on a connection that then broke. A broker that died may never have stored the last
/// of them, and one at QoS 0 never comes again. Those that the next connection does not bring are saved from
/// here.
class Strays {
 public:
  /// `last_round` was taken before the `rest`.
  void keep(const std::vector<Message>& last_round, Inbox::Rest rest);
  [[nodiscard]] bool empty() const { return strays_.empty(); }
  /// The broker has lost the session, and all that it had stored.
  void give_up_on_broker();
  /// Those that are due before this message of a later connection.
  std::vector<Message> before(const Message& message);
  /// The broker has nothing more to send.
  std::vector<Message> take_all();

 private:
  using Identity = std::pair<std::uint16_t, std::uint64_t>;

  struct Stray {
    Message message;
    bool stored = false;
  };

  std::deque<Stray> strays_;
  std::set<Identity> seen_;
  std::set<Identity> back_;  // Seen, and sent again.
};

}  // namespace tw::mqtt

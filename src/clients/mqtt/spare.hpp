#pragma once

// Mosquitto saves when it queues a message, and not when it sends one at once. So all that it sent to a
// bridge that was frozen or cut off would die with it. A spare session, which is offline and has the same
// subscriptions, makes it queue each one. Nobody reads that session: two take turns, and start afresh.

#include <mutex>
#include <set>

#include "mqtt/leg.hpp"

namespace tw::mqtt {

/// One serves all the queues. Any thread may call it, and the first does the work.
class Spare {
 public:
  Spare(const Shared& shared, const std::set<std::string>& filters) : shared_(shared), filters_(filters) {}

  /// Comes before a queue's connection.
  void set_up(const std::stop_token& stop);
  /// Goes on while that connection lasts.
  void keep_up(const std::stop_token& stop);
  /// For a message that the spare need no longer hold.
  void note_saved(const Message& message) { spent_bytes_ += BrokerLink::held_by(message); }

 private:
  [[nodiscard]] std::uint32_t lifetime() const;
  void probe(const std::stop_token& stop);
  void renew(const std::stop_token& stop);

  const Shared& shared_;
  const std::set<std::string>& filters_;
  std::atomic<std::size_t> spent_bytes_ = 0;
  std::mutex working_;
  Duration due_{};  // The boot time of the next renewal.
  bool is_second_ = false;
  bool is_possible_ = true;
  bool has_complained_ = false;
};

}  // namespace tw::mqtt

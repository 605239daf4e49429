#pragma once

#include "mqtt/broker_link.hpp"

namespace tw::mqtt {

/// No route takes it.
inline std::string size_topic(const BrokerSettings& broker) {
  return "tagwarden/" + broker.client_id + "/size";
}

/// Finds a limit on payloads that the broker does not announce, such as Mosquitto's `message_size_limit`. A
/// command over it would be dropped without a word, so blanks of its size go first, at QoS 1.
class SizeLimit {
 public:
  explicit SizeLimit(const BrokerSettings& broker) : topic_(size_topic(broker)) {}

  /// For each new connection, so that commands of a common size need not wait.
  void begin(BrokerLink& link, const std::stop_token& stop);
  /// Asks until it can judge every size up to that.
  void explore(BrokerLink& link, std::size_t size, const std::stop_token& stop);
  [[nodiscard]] bool can_judge(std::size_t size) const { return taken_ >= std::min(size, refused_ - 1); }
  [[nodiscard]] bool refuses(std::size_t size) const { return size >= refused_; }
  /// The connection is lost. Returns whether that was to a question, and so is no outage.
  bool note_loss();

 private:
  static constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

  void ask(BrokerLink& link, std::size_t size, const std::stop_token& stop);

  std::string topic_;
  std::size_t taken_ = 0;
  std::size_t refused_ = unlimited;
  bool is_asking_ = false;
};

}  // namespace tw::mqtt

#pragma once

#include "history/relayed.hpp"
#include "mqtt/broker_link.hpp"

namespace tw::mqtt {

/// No route takes it.
inline std::string list_topic(const BrokerSettings& broker) {
  return "tagwarden/" + broker.client_id + "/queues";
}

/// A connection to the broker's own copy of the list of queues, which is a retained message. A restore takes
/// the shards' copies back in time, but not this one. Its calls throw as BrokerLink does.
class BrokerList {
 public:
  BrokerList(const BrokerSettings& broker, const std::stop_token& stop);

  /// Their names and filters, oldest first. Nothing if the broker has shown that it gives one session to all
  /// of the bridge's connections, so that there can be no other queue.
  std::optional<std::vector<history::BrokerQueue>> read();
  void write(const std::vector<history::BrokerQueue>& queues);

 private:
  void exchange(Duration asked_at);

  std::string topic_;
  std::stop_token stop_;
  BrokerLink link_;
};

}  // namespace tw::mqtt

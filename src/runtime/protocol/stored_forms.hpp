#pragma once

// A stored type grows with the format, and what a client is told of it never does. These convert the two.

#include "history/notes.hpp"
#include "protocol/client_frames.hpp"

namespace tw::protocol {

std::vector<SavedItems> for_client(const std::vector<history::PortCount>& ports);
std::vector<QueueAtBroker> for_client(const std::vector<history::BrokerQueue>& queues);
std::vector<TopicJumps> for_client(const std::vector<history::Sequence>& sequences);

std::vector<history::PortCount> as_stored(const std::vector<SavedItems>& ports);
std::vector<history::BrokerQueue> as_stored(const std::vector<QueueAtBroker>& queues);
std::vector<history::Sequence> as_stored(const std::vector<TopicJumps>& topics, std::uint32_t federate);

history::ItemsDigest digest_of(Mark mark);

inline history::PortCount count_of(const ItemView& item) {
  const bool is_message = item.payload || item.tag;
  return {.federate = item.federate,
          .items = 1,
          .digest = item.mark ? std::optional{digest_of(*item.mark)} : std::nullopt,
          .messages = is_message ? 1U : 0U,
          .declarations = is_message ? 0U : 1U};
}

}  // namespace tw::protocol

#include "protocol/stored_forms.hpp"

namespace tw::protocol {
namespace {

template <class From, class Convert>
auto each_converted(const std::vector<From>& all, Convert convert) {
  std::vector<std::invoke_result_t<Convert, const From&>> converted;
  converted.reserve(all.size());
  for (const From& each : all) converted.push_back(convert(each));
  return converted;
}

template <class To, class From>
To port_as(const From& port) {
  To same{.federate = port.federate,
          .items = port.items,
          .messages = port.messages,
          .declarations = port.declarations,
          .bookmark = port.bookmark};
  if (const auto& digest = port.digest)
    same.digest = {digest->first, digest->sum, digest->first_number, digest->numbers};
  return same;
}

template <class To, class From>
To queue_as(const From& queue) {
  return {queue.name, queue.filters, queue.exists, queue.is_marked};
}

}  // namespace

std::vector<SavedItems> for_client(const std::vector<history::PortCount>& ports) {
  return each_converted(ports, port_as<SavedItems, history::PortCount>);
}

std::vector<QueueAtBroker> for_client(const std::vector<history::BrokerQueue>& queues) {
  return each_converted(queues, queue_as<QueueAtBroker, history::BrokerQueue>);
}

std::vector<TopicJumps> for_client(const std::vector<history::Sequence>& sequences) {
  return each_converted(sequences, [](const history::Sequence& each) {
    return TopicJumps{each.topic, each.last, each.jumps, each.jumped_from, each.jumped_to};
  });
}

std::vector<history::PortCount> as_stored(const std::vector<SavedItems>& ports) {
  return each_converted(ports, port_as<history::PortCount, SavedItems>);
}

std::vector<history::BrokerQueue> as_stored(const std::vector<QueueAtBroker>& queues) {
  return each_converted(queues, queue_as<history::BrokerQueue, QueueAtBroker>);
}

std::vector<history::Sequence> as_stored(const std::vector<TopicJumps>& topics, std::uint32_t federate) {
  return each_converted(topics, [federate](const TopicJumps& each) {
    return history::Sequence{federate, each.topic, each.last, each.count, each.from, each.to};
  });
}

history::ItemsDigest digest_of(Mark mark) {
  // In a run of numbers without a gap, all terms but the last cancel.
  return {mark.hash, mark.hash, mark.number, numbers_through(mark.number) - numbers_through(mark.number - 1)};
}

}  // namespace tw::protocol

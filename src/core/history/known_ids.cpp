#include "history/known_ids.hpp"

namespace tw::history {

bool KnownIds::is_repeat(const SavedId& message) const {
  const auto port = ports_.find(message.federate);
  if (port == ports_.end() || !port->second.ids.contains(message.id)) return false;
  const std::deque<MessageId>& order = port->second.order;
  if (order.size() <= std::size_t{message.pinned} + latest_kept) return true;
  // Those that are no longer pinned only wait for the next message to be forgotten.
  const auto latest = order.end() - latest_kept;
  return std::find(order.begin() + message.pinned, latest, message.id) == latest;
}

void KnownIds::add(const SavedId& message) {
  Port& port = ports_[message.federate];
  const std::size_t staying = std::size_t{message.pinned} + latest_kept - 1;
  if (port.order.size() > staying) forget(port, message.pinned, port.order.size() - staying);
  if (port.ids.contains(message.id))
    forget(port, std::ranges::find(port.order, message.id) - port.order.begin(), 1);
  port.order.push_back(message.id);
  port.ids.insert(message.id);
  if (++size_ > most_ports * latest_kept * 3 / 2 || port.order.size() > most_kept) forget(port, 0, 1);
}

void KnownIds::forget(Port& port, std::size_t from, std::size_t count) {
  const auto first = port.order.begin() + static_cast<std::ptrdiff_t>(from);
  const auto last = first + static_cast<std::ptrdiff_t>(count);
  std::for_each(first, last, [&](const MessageId& id) { port.ids.erase(id); });
  port.order.erase(first, last);
  size_ -= count;
}

std::uint32_t KnownIds::count_on(std::uint32_t federate) const {
  const auto port = ports_.find(federate);
  return port == ports_.end() ? 0 : port->second.order.size();
}

std::vector<SavedId> KnownIds::all() const {
  std::vector<SavedId> all;
  all.reserve(size_);
  for (const auto& [federate, port] : ports_) {
    for (const MessageId& id : port.order) all.push_back({federate, most_kept, id});
  }
  return all;
}

}  // namespace tw::history

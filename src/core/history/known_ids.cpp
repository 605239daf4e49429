#include "history/known_ids.hpp"

#include <xxhash.h>

namespace tw::history {

std::uint64_t sender_of(std::string_view session) { return XXH3_64bits(session.data(), session.size()) | 1U; }

const KnownIds::List* KnownIds::Port::list_of(std::uint64_t sender) const {
  const auto list = lists.find(lists.contains(sender) ? sender : 0);
  return list == lists.end() ? nullptr : &list->second;
}

bool KnownIds::is_repeat(const SavedId& message) const {
  const auto found = ports_.find(message.federate);
  if (found == ports_.end()) return false;
  const Port& port = found->second;
  for (const auto& [sender, list] : port.lists) {
    const auto number = list.numbers.find(message.id);
    if (number != list.numbers.end() && port.added - number->second < latest_kept) return true;
  }
  const List* const own = port.list_of(message.sender);
  if (own == nullptr || !own->numbers.contains(message.id)) return false;
  const std::deque<MessageId>& order = own->order;
  if (order.size() <= std::size_t{message.pinned} + latest_kept) return true;
  // Those that are no longer pinned only wait for the next message to be forgotten.
  const auto latest = order.end() - latest_kept;
  return std::find(order.begin() + message.pinned, latest, message.id) == latest;
}

void KnownIds::add(const SavedId& message) {
  Port& port = ports_[message.federate];
  if (!port.lists.contains(message.sender) && port.lists.contains(0))
    port.lists.emplace(message.sender, std::move(port.lists.extract(0).mapped()));
  List& list = port.lists[message.sender];
  const std::size_t staying = std::size_t{message.pinned} + latest_kept - 1;
  if (list.order.size() > staying) forget(list, message.pinned, list.order.size() - staying);
  if (list.numbers.contains(message.id))
    forget(list, std::ranges::find(list.order, message.id) - list.order.begin(), 1);
  list.order.push_back(message.id);
  list.numbers[message.id] = ++port.added;
  ++size_;
  if (list.order.size() > most_kept) forget(list, 0, 1);
  if (size_ > most_ports * latest_kept * 3 / 2) forget_one(port);
}

void KnownIds::forget(List& list, std::size_t from, std::size_t count) {
  const auto first = list.order.begin() + static_cast<std::ptrdiff_t>(from);
  const auto last = first + static_cast<std::ptrdiff_t>(count);
  std::for_each(first, last, [&](const MessageId& id) { list.numbers.erase(id); });
  list.order.erase(first, last);
  size_ -= count;
}

void KnownIds::forget_one(Port& port) {
  const auto quietest = std::ranges::min_element(
      port.lists, {}, [](const auto& each) { return each.second.numbers.at(each.second.order.back()); });
  forget(quietest->second, 0, 1);
  if (quietest->second.order.empty()) port.lists.erase(quietest);
}

std::uint32_t KnownIds::count_on(std::uint32_t federate, std::uint64_t sender) const {
  const auto port = ports_.find(federate);
  const List* const list = port == ports_.end() ? nullptr : port->second.list_of(sender);
  return list == nullptr ? 0 : list->order.size();
}

std::vector<SavedId> KnownIds::all() const {
  std::vector<SavedId> all;
  all.reserve(size_);
  std::vector<std::pair<std::uint64_t, SavedId>> numbered;
  for (const auto& [federate, port] : ports_) {
    numbered.clear();
    for (const auto& [sender, list] : port.lists) {
      for (const auto& [id, number] : list.numbers)
        numbered.emplace_back(number, SavedId{federate, most_kept, id, sender});
    }
    std::ranges::sort(numbered, {}, [](const auto& each) { return each.first; });
    for (const auto& [number, saved] : numbered) all.push_back(saved);
  }
  return all;
}

}  // namespace tw::history

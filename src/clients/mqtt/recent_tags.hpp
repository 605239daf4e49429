#pragma once

#include <algorithm>
#include <deque>
#include <unordered_map>

#include "tagwarden/time.hpp"

namespace tw::mqtt {

using PortHandle = std::uint32_t;

/// The tags of the latest messages that were saved. They tell a repeat from a message that was overtaken.
class RecentTags {
 public:
  /// Forgets what it knew of the port.
  void begin(PortHandle port, Tag progress) {
    if (!ports_[port].saved.empty()) std::erase(order_, port);
    ports_[port] = {.known_from = progress};
  }

  void add(PortHandle port, Tag tag) {
    ports_.at(port).saved.push_back(tag);
    order_.push_back(port);
    if (order_.size() <= most) return;
    Port& oldest = ports_.at(order_.front());
    order_.pop_front();
    oldest.known_from = oldest.saved.front().next();
    oldest.saved.pop_front();
  }

  /// False if that cannot be known.
  [[nodiscard]] bool was_never_saved(PortHandle port, Tag tag) const {
    const auto& [known_from, saved] = ports_.at(port);
    return tag >= known_from && !std::binary_search(saved.begin(), saved.end(), tag);
  }

 private:
  static constexpr std::size_t most = std::size_t{1} << 17U;

  struct Port {
    Tag known_from;
    std::deque<Tag> saved;
  };

  std::unordered_map<PortHandle, Port> ports_;
  std::deque<PortHandle> order_;
};

}  // namespace tw::mqtt

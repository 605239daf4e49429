#pragma once

#include <deque>
#include <map>
#include <set>

#include "history/relayed.hpp"

namespace tw::history {

/// The ids by which a shard's ports know a message that comes again. A port keeps its latest, and as many of
/// its oldest as the last message has pinned. It keeps no more, since a device may count from 1 again.
class KnownIds {
 public:
  // For each port.
  static constexpr std::uint32_t latest_kept = 256;
  static constexpr std::uint32_t most_kept = 65'536;
  /// There is room for these, and half as much again. Each checkpoint holds it all.
  static constexpr std::size_t most_ports = 8192;

  [[nodiscard]] bool is_repeat(const SavedId& message) const;
  void add(const SavedId& message);

  [[nodiscard]] std::uint32_t count_on(std::uint32_t federate) const;
  /// To add these to an empty one makes it equal.
  [[nodiscard]] std::vector<SavedId> all() const;

 private:
  struct Port {
    std::deque<MessageId> order;
    std::set<MessageId> ids;
  };

  void forget(Port& port, std::size_t from, std::size_t count);

  std::map<std::uint32_t, Port> ports_;
  std::size_t size_ = 0;
};

}  // namespace tw::history

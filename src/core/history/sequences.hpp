#pragma once

#include <map>

#include "history/relayed.hpp"

namespace tw::history {

/// The last number that a shard's ports have saved from each topic. It is committed with the message, so no
/// crash of a bridge or a node hides a jump, or makes one up.
class Sequences {
 public:
  /// Each checkpoint holds them all.
  static constexpr std::size_t most_topics = 65'536;

  /// A message has been saved. Returns what to log.
  const Sequence& count(std::uint32_t federate, std::uint64_t topic, std::uint64_t number);
  void apply(const Sequence& logged) { all_[{logged.federate, logged.topic}] = logged; }

  [[nodiscard]] std::vector<Sequence> with_jumps_on(std::uint32_t federate) const;
  [[nodiscard]] std::vector<Sequence> all() const;

 private:
  std::map<std::pair<std::uint32_t, std::uint64_t>, Sequence> all_;
};

}  // namespace tw::history

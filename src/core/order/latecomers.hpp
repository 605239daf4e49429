#pragma once

#include <map>
#include <optional>
#include <vector>

#include "history/clocks.hpp"
#include "order/packed_queue.hpp"

namespace tw::order {

/// One federate's tardy messages that have not been to its handler yet. Each input gives up its own in tag
/// order, so a replay finds them in the same order whether or not it began at a snapshot.
class Latecomers {
 public:
  struct Waiting {
    Tag tag;
    std::optional<history::Passage> passage;  // Only the leader that took it in knows this.
    ByteView payload;                         // Lasts until the next change.
  };

  /// The map keeps its size last, which is past the lines of a Member that are fetched ahead.
  [[nodiscard]] bool empty() const { return inputs_.begin() == inputs_.end(); }
  [[nodiscard]] bool holds(std::uint32_t input) const { return inputs_.contains(input); }
  /// Near enough what a snapshot would have to copy.
  [[nodiscard]] std::size_t size_in_bytes() const;

  void add(std::uint32_t input, const Waiting& message, Shelf& shelf);

  /// Inputs take turns. It must not be empty.
  [[nodiscard]] std::uint32_t next_input() const;
  /// The input must hold one.
  [[nodiscard]] Waiting front(std::uint32_t input) const;
  void pop(std::uint32_t input);

  /// Copies of the input's messages, in no particular order.
  [[nodiscard]] std::vector<std::pair<Tag, Bytes>> copies(std::uint32_t input) const;

 private:
  /// Overtaken messages come after later ones. They begin another run, since the middle of one is on the
  /// shelf.
  struct Run {
    PackedQueue queue;
    Tag last;
  };

  std::multimap<std::uint32_t, Run> inputs_;  // No run is empty.
  std::uint32_t turn_ = 0;
};

}  // namespace tw::order

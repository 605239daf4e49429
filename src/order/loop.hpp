#pragma once

// Frontiers in a loop would creep round it for ever, a microstep at a time. So each shard reports the
// earliest tag at which something other than the loop itself can make a member emit. When every message that
// a report counts as sent is counted as received by another, none is in flight, and the least of those tags
// bounds everything the loop will ever emit. The reports need not be from the same moment.

#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "order/state.hpp"

namespace tw::order {

/// A loop is small as a rule, and there may be thousands. So all of one is kept in one piece of memory.
template <class T>
using Few = boost::container::small_vector<T, 3>;

struct LoopReport {
  std::uint32_t loop = 0;  // LoopSpec::id
  Tag earliest;
  // For each of the loop's shards, in order of id.
  Few<std::uint64_t> sent;
  Few<std::uint64_t> received;
  friend bool operator==(const LoopReport&, const LoopReport&) = default;
};

/// One shard's part in a loop.
class Loop {
 public:
  /// In the order of the shard's spec.
  static std::vector<Loop> all_of(const State& state);

  /// No member emits before this.
  [[nodiscard]] Tag bound() const { return bound_; }
  /// Frontiers go no further than this until the bound moves.
  [[nodiscard]] Tag cap() const { return spec_->stride.apply(bound_); }

  struct Port {
    std::uint32_t federate = 0;
    std::uint32_t output = 0;
  };
  [[nodiscard]] const Few<Port>& ports() const { return ports_; }
  [[nodiscard]] const LoopSpec& spec() const { return *spec_; }
  [[nodiscard]] const LoopReport& own_report() const { return *reports_[self_]; }

  /// Returns whether this shard's report changed.
  bool update_own_report(const State& state, Tag earliest);
  /// A report that does not fit the loop is ignored.
  void hear(ShardId from, const LoopReport& report);
  /// Returns whether the bound moved.
  bool solve();

 private:
  struct Crossing {
    Channel channel = 0;
    std::size_t shard = 0;  // In `shards_`.
  };

  Loop(const LoopSpec& spec, ShardId own);

  [[nodiscard]] std::size_t position_of(ShardId shard) const;

  const LoopSpec* spec_;
  Few<ShardId> shards_;
  std::size_t self_ = 0;
  Few<Port> ports_;
  Few<Crossing> outgoing_;
  Few<Crossing> incoming_;
  Few<std::optional<LoopReport>> reports_;
  Tag bound_;
};

}  // namespace tw::order

#pragma once

// Frontiers in a loop would creep round it for ever, a microstep at a time. So each shard reports the
// earliest tag at which something other than the loop itself can make a member emit. When every message that
// a report counts as sent is counted as received by another, none is in flight, and the least of those tags
// bounds everything the loop will ever emit. The reports need not be from the same moment.
//
// A member that goes on by timeouts may never leave a link empty. So a report also bounds the tags of its
// latest messages, and that stands in for those that are in flight.
//
// A shard that has timed another out does not wait for its reports. What that one may yet send is bounded by
// the timeouts, like any input from outside the loop.

#include <boost/container/small_vector.hpp>
#include <vector>

#include "order/state.hpp"

namespace tw::order {

/// A loop is small as a rule, and there may be thousands. So all of one is kept in one piece of memory.
template <class T>
using Few = boost::container::small_vector<T, 3>;

/// None of the messages that were sent after the first `count` has a tag before `least`.
struct SentAfter {
  std::uint64_t count = 0;
  Tag least;
  friend bool operator==(const SentAfter&, const SentAfter&) = default;
};

/// A loop's messages so far between the shard that counts and one other.
struct Exchange {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
  /// If the shard that counts does not wait for the other: nothing from it can reach a member before this.
  std::optional<Tag> closed;
  SentAfter latest;  // The other has reported the ones before these as received.
  friend bool operator==(const Exchange&, const Exchange&) = default;
};

struct LoopReport {
  std::uint32_t loop = 0;  // LoopSpec::id
  Tag earliest;
  Few<Exchange> exchanges;  // With each of the loop's shards, in order of id.
  friend bool operator==(const LoopReport&, const LoopReport&) = default;
};

/// One shard's part in a loop.
class Loop {
 public:
  /// In the order of the shard's spec.
  static std::vector<Loop> all_of(const State& state);

  /// No member in this shard emits before this, unless it is in quarantine.
  [[nodiscard]] Tag bound() const { return bound_; }
  /// Frontiers go no further than this until the bound moves.
  [[nodiscard]] Tag cap() const { return stride_.apply(bound_); }

  struct Port {
    std::uint32_t federate = 0;
    std::uint32_t output = 0;
  };
  [[nodiscard]] const Few<Port>& ports() const { return ports_; }
  [[nodiscard]] bool is_shared() const { return shards_.size() > 1; }
  void write_own_report(LoopReport& report) const;

  void note_sent(Tag tag) { least_unreported_ = std::min(least_unreported_, tag); }
  /// Returns whether this shard's report has news.
  bool update_own_report(const State& state, Tag earliest);
  /// A report that does not fit the loop is ignored.
  void hear(ShardId from, const LoopReport& report);
  /// Returns whether the bound moved.
  bool solve();

 private:
  struct Crossing {
    Channel channel = 0;
    std::uint32_t shard = 0;  // In `shards_`.
  };

  Loop(const LoopSpec& spec, ShardId own);

  [[nodiscard]] std::uint32_t position_of(ShardId shard) const;
  [[nodiscard]] std::optional<Tag> closed_to(const State& state, std::uint32_t shard) const;
  void hear_exchange(std::size_t from, std::size_t to, const Exchange& heard);
  [[nodiscard]] bool has_received(std::size_t from, std::size_t to, SentAfter latest) const;
  void extend_latest(std::size_t from, std::size_t to, Tag least);
  void narrow_latest(std::size_t from, std::size_t to, SentAfter newest);
  /// Where that shard's exchanges start.
  [[nodiscard]] std::size_t row_of(std::size_t shard) const { return shard * shards_.size(); }

  std::uint32_t id_;
  std::uint32_t self_ = 0;
  Delay stride_;
  Tag bound_;
  Few<ShardId> shards_;
  // Each shard's last report. Before its first, the earliest tag of all holds the bound where it is.
  Few<Tag> earliest_;
  boost::container::small_vector<Exchange, Few<Exchange>::static_capacity * Few<Exchange>::static_capacity>
      exchanges_;
  std::vector<SentAfter> next_latest_;  // For each exchange. It takes over once `count` have been received.
  Tag least_unreported_ = Tag::never();
  Few<Port> ports_;
  Few<Crossing> outgoing_;
  Few<Crossing> incoming_;
};

}  // namespace tw::order

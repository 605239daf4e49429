#pragma once

// All that a node needs to run one shard. Nothing in it grows with the rest of the federation.
//
// A shard numbers its own things, and its log uses those numbers:
// - federates, in `federates` order;
// - channels, each one slot of one output: first its own, by federate, port and slot, then those of each
//   inbound link in turn.

#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "model/federation.hpp"
#include "model/timing.hpp"

namespace tw {

using Channel = std::uint32_t;

/// A loop is a strongly connected set of output ports, in which each can trigger the next (see triggers.hpp).
/// Frontiers would creep round it for ever, so they are derived from its members' next events.
struct LoopSpec {
  std::uint32_t id = 0;  // The same in every shard.
  Delay stride;          // The smallest nonzero delay on its edges; an action counts as a microstep.
  std::vector<ShardId> other_shards;  // Each has a link to and from this shard, even one with no channels.
};

struct InputSpec {
  Channel channel = 0;
  std::uint16_t port = 0;
  std::uint32_t slot = 0;  // Among the port's connections.
  Delay delay;
  Duration absent_after = forever;
  Rhythm rhythm;
  std::optional<bool> may_answer;  // Of a delayed input in a pool. See answers.hpp.

  static constexpr std::size_t format_4_fields = 6;

  [[nodiscard]] bool brings_answers() const { return may_answer.value_or(false); }
};

struct OutputSpec {
  Channel first_channel = 0;
  std::uint32_t width = 1;
  std::uint32_t loop = none;  // In ShardSpec::loops.
};

struct FederateSpec {
  std::string name;
  FederateId id = 0;
  std::uint32_t index = 0;  // In its bank.
  std::uint32_t type = 0;   // In ShardSpec::types.
  Bytes params;
  Maxwait maxwait;
  std::vector<TimerSpec> timers;
  std::vector<InputSpec> inputs;    // In source order.
  std::vector<OutputSpec> outputs;  // One for each of the type's.
  // Places in one topological order of the whole federation's zero-delay graph, in which a federate's
  // second phase is a vertex of its own. Without reply inputs the two are equal.
  std::uint32_t rank = 0;
  std::uint32_t second_phase_rank = 0;
  IngressSpec ingress;
  Duration deadline = forever;
  Duration command_period{};
  Duration time_limit = forever;  // For one call of its code.
  std::uint32_t budget = none;    // The tightest one that names it, in Plan::budgets.
  bool complete = false;
  // Of a member with a key: how many indices its bank has given out, to members that have left too.
  std::uint32_t indices_used = 0;
  RowMarks row;
  // One for each of the type's inputs, if a change has left a slot vacant. Otherwise empty.
  std::vector<std::uint32_t> input_widths;
  /// How long after a tag it may start, and still keep every budget and maxwait after it.
  Duration latest_start{};
  std::optional<SeatSpec> seat;
  Allowance allowance{};  // Of a sink.

  static constexpr std::size_t format_1_fields = 17;
  static constexpr std::size_t format_3_fields = 20;
  static constexpr std::size_t format_5_fields = 22;

  [[nodiscard]] bool is_spare() const { return seat && seat->is_spare; }
  [[nodiscard]] bool is_in_pool() const { return seat && !seat->pool.empty(); }
  [[nodiscard]] bool keyed() const { return indices_used > 0; }
  /// The slots of one of the type's inputs.
  [[nodiscard]] std::uint32_t input_width(std::size_t port) const {
    return input_widths.empty() ? std::ranges::count(inputs, port, &InputSpec::port) : input_widths[port];
  }
};

struct OutboundLinkSpec {
  ShardId to = 0;
  std::vector<WorkerAddress> copies;
  // Outputs at the same place in the graph stand side by side, so that one watermark covers a run of them.
  std::vector<Channel> channels;
  Duration spacing{};  // The least time between small parcels, to spare a receiver that has many links.
};

struct ImportSpec {
  std::string name;  // "lidar[3].scan"
  FederateId sender = 0;
  std::uint32_t loop =
      none;  // In ShardSpec::loops, if the sender's port is in a loop that this shard shares.
};

struct InboundLinkSpec {
  ShardId from = 0;
  std::vector<WorkerAddress> copies;
  Channel first_channel = 0;
  std::vector<ImportSpec> imports;  // In the order of the sender's OutboundLinkSpec::channels.
};

struct SubscriberSpec {
  std::string name;
  Channel channel = 0;
  Allowance allowance{};

  static constexpr std::size_t format_5_fields = 2;

  friend bool operator==(const SubscriberSpec&, const SubscriberSpec&) = default;
};

struct ShardSpec {
  ShardId id = 0;
  bool realtime = false;
  bool pinned = false;                // Only the first copy may lead.
  std::vector<WorkerAddress> copies;  // The planned leader first. Worker 0 is a node's bulk thread.
  std::vector<abi::TypeInfo> types;
  std::vector<FederateSpec> federates;  // By rank.
  std::vector<OutboundLinkSpec> outbound;
  std::vector<InboundLinkSpec> inbound;
  std::vector<LoopSpec> loops;
  std::vector<SubscriberSpec> subscribers;
  Retention retention;
  Duration
      commit_spacing{};  // The least time between batches, to leave a shared disk to shards with deadlines.
  Duration lease{};      // Only earlier releases planned one; see order/old_lease.hpp.
  Duration hop{};        // These two are the cluster's.
  Duration max_skew{};
  /// The federates whose steps such a lease did not cover.
  std::optional<std::vector<std::uint32_t>> edges;
  std::vector<Facts> facts;  // Of `types`, by the code that it was planned with. Earlier formats have none.

  static constexpr std::size_t format_1_fields = 15;
  static constexpr std::size_t format_2_fields = 16;

  [[nodiscard]] const Facts& planned_facts(std::uint32_t type) const {
    static const Facts unknown;
    return type < facts.size() ? facts[type] : unknown;
  }

  /// For a node that has a copy.
  [[nodiscard]] bool may_be_led_by(NodeId node) const { return !pinned || copies.front().node == node; }
  [[nodiscard]] bool runs_python() const { return std::ranges::any_of(types, &abi::TypeInfo::python); }
  /// Between a leader's messages to a follower that has nothing to save.
  [[nodiscard]] Duration heartbeat() const { return std::chrono::milliseconds{realtime ? 10 : 50}; }
  [[nodiscard]] Channel own_channels() const;
  [[nodiscard]] Channel all_channels() const;
  /// The federate that writes one of the shard's own channels.
  [[nodiscard]] std::uint32_t writer_of(Channel channel) const;
  [[nodiscard]] std::vector<FederateId> senders_by_channel() const;
  /// "guard[7].brake", or "tally[2].charges[40]" for a slot of a wide output.
  [[nodiscard]] std::string channel_name(Channel channel) const;
};

}  // namespace tw

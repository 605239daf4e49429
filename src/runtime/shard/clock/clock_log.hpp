#pragma once

#include "shard/clock/host_clock.hpp"
#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Passes what the worker knows about clocks on to a leader's engine and log, and judges ages by that and
/// by what earlier leaders have logged.
class ClockLog {
 public:
  ClockLog(const LeaderParts& parts, HostClock& clock);

  /// Call before the engine is run or given messages.
  void update();
  /// For a parcel that is about to leave.
  [[nodiscard]] Time now() const { return clock_.wound_watch().local(); }
  /// Of a parcel that has just been read.
  [[nodiscard]] history::Passage passage(WorkerAddress from, Time sent) const;
  /// Call once its messages are in the open batch. `told` are the leads that it came with.
  void hear(ShardId from, const history::Passage& passage, std::span<const history::Lead> told,
            ByteView messages);
  /// Call before a batch is sealed.
  void note_own_lead();
  /// Call at each poll. Returns whether the `earlier_leads` have changed.
  bool review_own_leads();

  /// Those of the shard's own channels that its receivers cannot measure any longer.
  [[nodiscard]] std::vector<history::Lead> earlier_leads() const;
  /// The same, for parcels.
  [[nodiscard]] std::vector<history::Lead> leads_to_tell() const;
  /// How long after its tag the input's message is, at the local time `now`.
  [[nodiscard]] HostClock::Lag lag_of(const InputSpec& input, Time tagged, Time now) const;

 private:
  void log(history::Stall stall);
  /// For later leaders. This one has the worker's own measure.
  void bequeath(const history::Lead& lead);
  void adopt(const history::Lead& lead);
  /// For all that can only have been tagged on the node of this sole copy.
  void set_lost_lead(std::optional<history::Lead> lead);
  /// Both ends have only one copy, which is here.
  [[nodiscard]] bool is_from_this_node(std::uint32_t link) const;
  void take_told_lead(const history::Lead& lead, std::uint32_t link);
  bool review_lost_lead();
  void settle_lost_lead();
  bool review_given_up_leads();
  /// Messages that were saved ahead of their tags lie past the end of the log.
  void doubt_waiting_messages();
  void doubt_early_messages(const InboundLinkSpec& link, Time sent, ByteView messages);
  [[nodiscard]] bool feeds_sink(Channel channel) const;
  /// The latest that matters.
  [[nodiscard]] history::Stall stall() const;

  LeaderParts parts_;
  HostClock& clock_;
  const skew::ClockWatch& watch_;
  bool shifts_;  // Some federate's maxwait has leeway.
  bool has_sinks_;
  LeadBook leads_;  // Inherited, told by senders, or its own and given up.
  // What the node's time has lost since its last process, until that is logged.
  LeadBook lost_;
  Duration lost_by_{};
  Duration settles_at_;
  std::vector<Time> told_through_;  // By link.
  // The highest of the node's settings while this leader was ahead, and the same since the last review.
  Duration highest_setting_ = Duration::min();
  Duration unreviewed_setting_ = Duration::min();
  std::uint64_t stalls_;
  Duration shift_{};
};

}  // namespace tw::shard

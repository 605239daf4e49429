#pragma once

// What the report needs from one shard's history, in little space.

#include <map>
#include <vector>

#include "audit/graph.hpp"
#include "audit/wiring.hpp"
#include "history/batch.hpp"
#include "report/holds.hpp"
#include "report/long_holds.hpp"
#include "report/paths.hpp"
#include "report/trail.hpp"
#include "storage/log.hpp"

namespace tw::report {

/// Counts are kept for each slice of tags this wide.
inline constexpr Duration slice_width = std::chrono::milliseconds{100};

/// The start of the slice that holds `time`.
constexpr Time slice_of(Time time) { return time - (time % slice_width + slice_width) % slice_width; }

/// The senders in one shard: either its sources, which have no inputs, or all the others.
struct Feed {
  ShardId shard = 0;
  bool sources = false;
  friend auto operator<=>(Feed, Feed) = default;
};

inline Feed feed_of(const audit::Graph& graph, FederateId sender) {
  return {graph.shard(sender).id, graph.sources(sender).empty()};
}

/// Timeouts and tardy messages.
struct Lateness {
  std::uint64_t timeouts = 0;
  std::uint64_t tardy = 0;
  Span tags{forever, Time::min()};
  std::array<std::uint64_t, history::verdict_count> verdicts{};
  std::uint64_t receivers_clock = 0;  // Clock verdicts where the receiver was further from the cluster time.
  std::uint32_t first_rank = none;    // Of the sender that is furthest upstream.
  std::map<FederateId, Span> seats;   // The late senders that are in one, or else the receivers.

  [[nodiscard]] std::uint64_t count(history::Verdict verdict) const {
    return verdicts.at(static_cast<std::size_t>(verdict));
  }

  void add(const Lateness& more) {
    timeouts += more.timeouts;
    tardy += more.tardy;
    tags.include(more.tags);
    std::ranges::transform(verdicts, more.verdicts, verdicts.begin(), std::plus{});
    receivers_clock += more.receivers_clock;
    first_rank = std::min(first_rank, more.first_rank);
    for (const auto& [member, span] : more.seats) seats.try_emplace(member, span).first->second.include(span);
  }
};

struct Slice {
  std::uint64_t messages = 0;
  std::uint64_t log_bytes = 0;  // By when they were sealed.
  Holds holds;
  std::map<Feed, Lateness> late_feeds;
};

struct Takeover {
  Time time{};
  NodeId node = 0;
  Time started{};     // When the node's process did.
  Time last_entry{};  // Of the leader before.
  bool first = false;
  TakeoverCause cause{};
};

/// The tags of what happened on the paths to budgets.
struct Footprints {
  std::map<FederateId, Trail> steps;
  std::map<Channel, Trail> messages;
  std::map<std::pair<FederateId, std::uint32_t>, Trail> tardy;  // By receiver and input.

  void forget_before(Time time);
};

struct Tally {
  std::map<Time, Slice> slices;
  std::map<FederateId, Spans> timed_out;
  std::map<FederateId, Time> ended;  // The last tag of a federate that ended its stream.
  std::vector<Takeover> takeovers;
  std::vector<std::pair<Time, history::Move>> moves;
  std::vector<std::pair<Time, history::Tenure>> forced_off;
  std::map<FederateId, std::map<Time, std::string>> involved;  // Holders, by their first tags.
  std::vector<std::pair<NodeId, Span>> stalls;
  /// The local time since which no entry has been missed; `forever` if none has been read.
  Time unbroken_since = forever;
  Time last_sealed{};
  Footprints footprints;
  LongHolds long_holds;
  std::map<Time, Time> pauses;  // From each stop to the next start. No timer ticks strictly between them.
  std::map<Time, std::vector<Duration>> budgets;       // From each `apply` on, as in Plan::budgets.
  std::map<FederateId, std::map<Time, Time>> tenures;  // Of seats' federates, from first tag to last.

  [[nodiscard]] bool is_vacant_at(FederateId federate, Time time) const {
    const auto seat = tenures.find(federate);
    if (seat == tenures.end()) return false;
    const auto next = seat->second.upper_bound(time);
    return next == seat->second.begin() || time > std::prev(next)->second;
  }
  /// Of the tenure that has begun by then.
  [[nodiscard]] Time end_of_tenure(FederateId federate, Time time) const {
    const auto seat = tenures.find(federate);
    if (seat == tenures.end()) return forever;
    const auto next = seat->second.upper_bound(time);
    return next == seat->second.begin() ? forever : std::prev(next)->second;
  }
  [[nodiscard]] Duration within(const Plan& plan, std::size_t budget, Time tag) const {
    const auto next = budgets.upper_bound(tag);
    return next == budgets.begin() ? plan.budgets[budget].within : std::prev(next)->second.at(budget);
  }
  [[nodiscard]] bool went_on_after(Time stop) const { return pauses.lower_bound(stop) != pauses.end(); }
  [[nodiscard]] bool is_paused_at(Time time) const {
    const auto next = pauses.lower_bound(time);
    return next != pauses.begin() && time < std::prev(next)->second;
  }
};

class TallyReader {
 public:
  /// All outlive this. Only with `paths` does it keep footprints, which a budget's figures need.
  TallyReader(const audit::Graph& graph, const ShardSpec& shard, const Paths* paths = nullptr);
  TallyReader(TallyReader&&) = default;
  TallyReader(const TallyReader&) = delete;

  void feed(const storage::Entry& entry);
  /// For changes between two entries. They must remove no trail.
  Tally& tally() {
    current_ = nullptr;
    return tally_;
  }
  [[nodiscard]] Tally take() { return std::move(tally_); }

 private:
  Slice& slice(Time time);
  void count_late(std::uint32_t federate, std::uint32_t input, Lateness lateness);
  void take(const history::ShardSettings& settings, Time since);
  void note_tenure(const history::Tenure& tenure);
  void note_involved(const history::Involved& involved, Time sealed);
  void count_tardy(const history::Tardy& tardy);
  void count_timeout(const history::Timeout& timeout);
  void note_blindness(const history::Timeout& timeout);

  const audit::Graph& graph_;
  audit::Wiring wiring_;
  HoldMeter holds_;
  Tally tally_;
  std::vector<Trail*> steps_;      // By federate of the shard. Null off the paths.
  std::vector<Trail*> messages_;   // By own channel.
  std::vector<bool> keeps_tardy_;  // By federate of the shard.
  Index last_ = 0;
  history::Bearing bearing_;
  history::Passage passage_;
  Time last_step_{};
  Time current_start_{};
  Slice* current_ = nullptr;
};

/// The node that led the shard at that time.
NodeId leader_at(const ShardSpec& shard, const Tally& tally, Time time);

}  // namespace tw::report

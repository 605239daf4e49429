#pragma once

// What the report needs from one shard's history, in little space.

#include <map>
#include <vector>

#include "audit/graph.hpp"
#include "audit/wiring.hpp"
#include "history/batch.hpp"
#include "report/spans.hpp"
#include "storage/log.hpp"

namespace tw::report {

/// Counts are kept for each slice of tags this wide.
inline constexpr Duration slice_width = std::chrono::milliseconds{100};

/// The start of the slice that holds `time`.
constexpr Time slice_of(Time time) { return time - (time % slice_width + slice_width) % slice_width; }

/// Timeouts and tardy messages on the inputs from one shard.
struct Lateness {
  std::uint64_t timeouts = 0;
  std::uint64_t tardy = 0;
  Span tags{forever, Time::min()};

  void add(const Lateness& more) {
    timeouts += more.timeouts;
    tardy += more.tardy;
    tags = {std::min(tags.first, more.tags.first), std::max(tags.last, more.tags.last)};
  }
};

struct Slice {
  std::uint64_t messages = 0;
  std::map<history::OverrunCause, std::uint64_t> overruns;
  std::map<ShardId, Lateness> late_senders;
};

struct Tally {
  std::map<Time, Slice> slices;
  std::map<FederateId, Spans> timed_out;
  std::map<FederateId, Time> ended;  // The last tag of a federate that ended its stream.
  std::vector<std::pair<Time, NodeId>> leaders;
  /// The local time since which no entry has been missed; `forever` if none has been read.
  Time unbroken_since = forever;
};

class TallyReader {
 public:
  TallyReader(const audit::Graph& graph, const ShardSpec& shard) : graph_(graph), wiring_(shard) {}

  void feed(const storage::Entry& entry);
  [[nodiscard]] Tally take() { return std::move(tally_); }

 private:
  Slice& slice(Time time);
  void count_late(std::uint32_t federate, std::uint32_t input, const Lateness& lateness);
  void count_timeout(const history::Timeout& timeout);

  const audit::Graph& graph_;
  audit::Wiring wiring_;
  Tally tally_;
  Index last_ = 0;
  Time last_step_{};
  Time current_start_{};
  Slice* current_ = nullptr;
};

/// The node that led the shard at that time.
NodeId leader_at(const ShardSpec& shard, const Tally& tally, Time time);

}  // namespace tw::report

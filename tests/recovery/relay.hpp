#pragma once

// A counter, a running sum and a recorder, on three nodes: any lost, doubled or reordered message changes the
// sums.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <tagwarden/module.hpp>

#include "sim/cluster.hpp"

namespace tw::recovery {

using namespace std::chrono_literals;

/// What the world outside has seen, and the ways in which a test makes the code fail.
struct Outside {
  std::map<Tag, std::uint64_t> sums;
  std::uint64_t contradictions = 0;
  std::uint64_t adder_throws_at = 0;
  std::uint64_t adder_bias = 0;
  std::uint64_t biased_second_run_of = 0;  // That count is added wrongly, but only in its first replay.
  int runs_of_that = 0;
  bool recorder_throws = false;
};
inline Outside outside;

struct Counter : Federate {
  struct State {
    std::uint64_t ticks = 0;
  };
  Timer tick{this, "tick", {.period = 10ms}};
  Output<std::uint64_t> count{this, "count"};
  Output<std::string> chatter{this, "chatter"};

  void declare(Reactions<State>& react) const {
    react.on(tick)
        .writes(count, chatter)
        .run([](State& state, Writer<std::uint64_t> out, Writer<std::string> noise) {
          out.set(++state.ticks);
          noise.set(std::string(500, 'x'));
        });
  }
};

struct Adder : Federate {
  struct State {
    std::uint64_t sum = 0;
  };
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).writes(sum).run([](State& state, Event<std::uint64_t> value, Writer<std::uint64_t> out) {
      state.sum += *value + outside.adder_bias;
      if (*value == outside.biased_second_run_of && ++outside.runs_of_that == 2) ++state.sum;
      if (*value == outside.adder_throws_at) throw std::runtime_error("unlucky number");
      out.set(state.sum);
    });
  }
};

struct Recorder : Sink {
  Input<std::uint64_t> sum{this, "sum"};

  void declare(Deliveries& deliver) const {
    deliver.on(sum, [](const Delivery<std::uint64_t>& value) {
      if (outside.recorder_throws) throw std::runtime_error("the printer is jammed");
      if (outside.sums.try_emplace(value.tag, *value).first->second != *value) ++outside.contradictions;
    });
  }
};

/// `head` goes before the federates.
inline std::string relay_file(const std::string& head = "") {
  return head + R"(
[federate.counter]
type = "Counter"
[federate.adder]
type = "Adder"
[federate.recorder]
type = "Recorder"
[[connect]]
from = "counter.count"
to = "adder.count"
[[connect]]
from = "adder.sum"
to = "recorder.sum"
[[apart]]
federates = ["counter", "adder", "recorder"]
[budget.recorded]
federates = "recorder"
within = "100ms"
)";
}

class Relay : public sim::Cluster {
 public:
  explicit Relay(std::uint32_t copies, const std::string& head = "")
      : Relay(relay_file(head), catalog_of<Counter, Adder, Recorder>(), copies) {}

  Relay(const std::string& file, const abi::Catalog& catalog, std::uint32_t copies)
      : sim::Cluster(file, catalog, 3, copies) {
    outside = {};
    options.snapshot_interval = 100ms;
    start_all();
  }

  NodeId home_of(std::string_view federate) { return plan().shards[find(federate).shard].copies[0].node; }

  protocol::ShardStatus status_of(std::string_view federate) {
    return std::get<protocol::ShardStatus>(ask(find(federate).shard, protocol::GetStatus{}).value());
  }

  /// Stops at `end`, and expects the sums of `ticks` ticks, each exactly right, and a history with no
  /// violation.
  void expect_exact(Time end, std::size_t ticks) {
    ASSERT_TRUE(stop_at({end}));
    ASSERT_EQ(outside.sums.size(), ticks);
    std::uint64_t count = 0;
    for (const auto& [tag, sum] : outside.sums) {
      ++count;
      ASSERT_EQ(sum, count * (count + 1) / 2);
    }
    EXPECT_EQ(outside.contradictions, 0U);
    for (const sim::Happenings::Entry& halt : happenings.halts) ADD_FAILURE() << halt.text;
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
  }
};

}  // namespace tw::recovery

#pragma once

#include "history/batch.hpp"
#include "order/binding.hpp"
#include "order/scout.hpp"
#include "order/stepper.hpp"

namespace tw::order {

/// Sees the steps of a replay, for a tool.
class Onlooker {
 public:
  virtual ~Onlooker() = default;
  /// The step is made, unless the federate is broken, and not yet finished.
  virtual void stepped(const history::Step& step, const Stepper& stepper) = 0;
  /// The federate's outputs or its state are not those of the log. Returns whether it is to go on regardless.
  virtual bool tolerates(std::uint32_t federate, Tag tag, const std::string& difference) = 0;
  /// The federate is about to start afresh, and still has its last tenure.
  virtual void signs_on(std::uint32_t federate) = 0;
};

/// Moves a State through logged records. It judges nothing: steps, timeouts and tardy verdicts come from the
/// log, and messages are routed from the log too. What the code emits is only compared with it, so a federate
/// that differs is marked broken and harms no other.
///
/// Throws Error if a record does not fit the shard.
class Replay {
 public:
  enum class Purpose : std::uint8_t {
    check,    // It makes every step again for which it has the code.
    recover,  // It passes over a step whose batch has the state after it.
  };

  explicit Replay(State& state, Purpose purpose = Purpose::check)
      : state_(state), stepper_(state), purpose_(purpose) {}

  /// `onlooker` outlives this.
  void show_to(Onlooker& onlooker) { onlooker_ = &onlooker; }

  /// Call before the first record of each batch.
  void begin_batch(ByteView records);
  /// Call after the last record of each batch.
  void end_batch() { expect_no_more_emits(); }

  void operator()(const history::ClockReading& clock) { now_ = clock.now; }
  void operator()(const history::Step& step);
  void operator()(const history::Emit& emit);
  void operator()(const history::Arrive& arrive) { route(arrive.channel, arrive.tag, arrive.payload); }
  void operator()(const history::Timeout& timeout);
  void operator()(const history::Tardy& tardy);
  void operator()(const history::Stamp& stamp);
  /// The step has made the same change, unless it is a first phase from before format 3.
  void operator()(const history::MaxwaitChange& change);
  void operator()(const history::EndOfStream& end);
  void operator()(const history::Progress& progress);
  void operator()(const history::Tenure& tenure);
  void operator()(const history::Skip& skip);
  /// Wakes a dormant federate, or checks the state of one that is awake.
  void operator()(const history::Snapshot& snapshot);
  void operator()(const history::Queued& queued);
  void operator()(const history::Saved& saved);
  void operator()(const history::Rebind& note);
  void operator()(const history::Switch& note);
  void operator()(const CodeDigest& digest) { learn(state_, digest); }
  void operator()(const history::NewSettings& settings);
  void operator()(const history::Anchor& anchor) { state_.anchors.add(anchor); }
  void operator()(const history::Lead& lead) { state_.anchors.add(lead); }
  void operator()(const history::Ceiling& ceiling);
  void operator()(const history::StopAt& stop) { state_.set_stop(stop); }
  void operator()(const history::Gap& gap) { state_.add_gap(gap); }
  void operator()(const history::FarFrontier& far) {
    if (channel_at(far.channel).writer == none) state_.logged_frontier(far.channel) = far.tag;
  }
  void operator()(const history::Quarantine& note) { state_.quarantine(note); }
  void operator()(const history::Release& release) { state_.release(release.federate); }

  /// Of the last step.
  [[nodiscard]] const abi::Effects& effects() const { return stepper_.effects(); }
  [[nodiscard]] std::uint64_t steps_rerun() const { return steps_rerun_; }
  [[nodiscard]] std::uint64_t messages_compared() const { return messages_compared_; }

 private:
  /// Null if it is dormant.
  Member* awake(std::uint32_t federate);
  ChannelState& channel_at(Channel channel);
  /// For a federate that logs its state. Returns false if its code has to make the step.
  bool pass_over(const history::Step& step);
  /// The log says that the federate is now in that state.
  void reach(const history::Saved& saved, SavedState state);
  void compare_state(std::uint32_t federate, const Bytes& saved, std::uint32_t version);
  void route(Channel channel, Tag tag, ByteView payload);
  const abi::Effects::Write* next_expected_emit();
  void expect_no_more_emits();
  void differs(const std::string& how);
  void writes_differently(const std::string& how);

  State& state_;
  Stepper stepper_;
  BatchScout scout_{state_};
  Purpose purpose_;
  Onlooker* onlooker_ = nullptr;
  std::uint64_t batch_ = 0;
  std::vector<std::uint64_t> saved_in_;  // For each federate, the last batch with a Saved.
  Time now_{};
  history::Step compared_{.federate = none};  // The step whose emits are being compared.
  std::size_t next_write_ = 0;
  std::uint64_t steps_rerun_ = 0;
  std::uint64_t messages_compared_ = 0;
};

}  // namespace tw::order

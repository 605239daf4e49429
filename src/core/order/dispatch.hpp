#pragma once

#include <deque>
#include <functional>

#include "order/frontiers.hpp"
#include "order/leaving.hpp"
#include "order/recorder.hpp"
#include "order/stepper.hpp"

namespace tw::order {

/// Takes a logged message to each of its readers: into the queue, or to the tardy handler.
///
/// After an outage tardy messages come as fast as a link can bring them. So once their actions or their
/// records pile up, or their handlers have had their time in a sweep, they wait. Each federate takes them in
/// portions when it has nothing else to do.
class Dispatch {
 public:
  /// Gives a federate the binding of that tag, or else has it wait or quarantines it. A tardy handler runs in
  /// that of the next step, so code whose span is over runs no more.
  using Prepare = std::function<void(std::uint32_t federate, Tag tag)>;

  Dispatch(State& state, Recorder& recorder, Agenda& agenda, Frontiers& frontiers, Prepare prepare);

  /// Until it has one, handlers seem to take no time.
  void set_stopwatch(std::function<Duration()> stopwatch) { stopwatch_ = std::move(stopwatch); }
  void begin_sweep() { spent_in_sweep_ = {}; }
  [[nodiscard]] bool has_time() const { return spent_in_sweep_ < time_in_sweep; }

  void route(Channel channel, Tag tag, ByteView payload);

  /// Tardy messages wait for it, and it has room for their actions.
  [[nodiscard]] bool may_take_tardy(std::uint32_t federate) const {
    const Member& member = state_.members[federate];
    return !member.latecomers.empty() && state_.pace.has_room(member) && !awaits_epilogue(state_, federate);
  }
  /// The federate has no step to make, so it gets in line for a portion if it may take one.
  void offer_tardy(std::uint32_t federate);
  /// Hands a few tardy messages to those in line. Returns whether it did.
  bool serve_line();
  [[nodiscard]] bool can_serve_line() const { return !line_.empty() && log_has_room(); }
  /// See Engine.
  std::size_t claim_logged();
  void note_committed(std::size_t bytes) { claimed_bytes_ -= bytes; }

  void quarantine(std::uint32_t federate, Tag tag, const Failure& failure);
  void quarantine(history::Quarantine note);

  [[nodiscard]] std::uint64_t subscribed_messages() const { return subscribed_messages_; }

 private:
  /// Fresh work is committed behind these.
  static constexpr std::size_t most_uncommitted = std::size_t{1} << 20U;

  static constexpr Duration time_in_sweep = std::chrono::milliseconds{1};

  void route_tardy(std::uint32_t federate, const Input& input, Tag tag, ByteView payload);
  /// Returns false if the handler fails, which quarantines the federate.
  bool deliver_tardy(std::uint32_t federate, const Input& input, Tag tag, ByteView payload);
  bool run_handler(std::uint32_t federate, const abi::TardyEvent& event);
  void stamp_actions(std::uint32_t federate);
  void cover_last_stamp(const Member& member);
  [[nodiscard]] bool may_deliver() const { return log_has_room() && has_time(); }
  [[nodiscard]] bool log_has_room() const { return claimed_bytes_ + unclaimed_bytes_ < most_uncommitted; }

  State& state_;
  Recorder& recorder_;
  Agenda& agenda_;
  Frontiers& frontiers_;
  Prepare prepare_;
  std::uint64_t subscribed_messages_ = 0;
  std::deque<std::uint32_t> line_;
  Agenda in_line_;
  Tag free_stamp_{Time::min()};
  // What tardy messages have added to the log, and is not known to be committed.
  std::size_t claimed_bytes_ = 0;
  std::size_t unclaimed_bytes_ = 0;
  std::function<Duration()> stopwatch_ = [] { return Duration{}; };
  Duration spent_in_sweep_{};
  Stepper handlers_;  // Its own, because a handler runs while the sender's effects are being routed.
};

}  // namespace tw::order

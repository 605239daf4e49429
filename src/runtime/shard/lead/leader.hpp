#pragma once

#include <memory>

#include "shard/clock/host_clock.hpp"
#include "shard/lead/admission.hpp"
#include "shard/lead/code_keeper.hpp"
#include "shard/lead/fence.hpp"
#include "shard/lead/hold_watch.hpp"
#include "shard/lead/lease_bound.hpp"
#include "shard/lead/links.hpp"
#include "shard/lead/seal_pacer.hpp"
#include "shard/lead/tick_pacer.hpp"
#include "shard/names/claims.hpp"
#include "shard/recover/replayer.hpp"
#include "shard/recover/snapshotter.hpp"
#include "shard/serve/sink_feed.hpp"
#include "shard/serve/subscriptions.hpp"
#include "shard/stop/stop_keeper.hpp"
#include "shard/worker/worker.hpp"

namespace tw::shard {

/// What a copy lends its leader.
struct Seat {
  const ShardSpec& spec;
  NodeId node = 0;
  const ReplicaOptions& options;
  Time started{};  // When the process did.
  storage::Log& log;
  const Room& room;
  const Trimmer& trimmer;
  replication::Consensus& consensus;
  const CodeRoll& roll;
  HostClock& clock;
  Pressure& pressure;
  Network& network;
  Observer& observer;
  Counters& counters;
  StopLine& stop_line;
  LongWork& long_work;
};

/// A shard at work, for as long as this copy leads it. When it is deposed it is thrown away whole, with all
/// that it had not committed.
class Leader {
 public:
  /// `replayed` has been fed the whole log. The `claim` goes into its first batch.
  Leader(const Seat& seat, std::unique_ptr<Replayer> replayed, const Round& round,
         const history::Claim& claim);

  /// Its first batch is committed, so it knows that it leads.
  [[nodiscard]] bool serving() const { return gate_.released() >= epoch_; }

  /// Its ticks are so long overdue that they run in spare time.
  [[nodiscard]] bool is_far_behind() const { return ticks_.is_far_behind(); }

  void on_link_frame(WorkerAddress from, const Envelope& envelope, ByteView message);
  void on_recalled(WorkerAddress from, Recalled answer) {
    subscriptions_.on_recalled(from, std::move(answer), monotonic());
  }
  void on_claim(WorkerAddress from, ShardId its_shard, const ClaimRequest& request);
  void on_reconnect(WorkerAddress peer) { links_.reconnected(peer, monotonic()); }
  /// `answer` sends the client the shard's status.
  void on_request(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
                  std::function<void()> answer);
  void on_client_closed(ClientId client);
  void set_lag(std::uint32_t federate, Duration lag) { engine_.set_lag(federate, lag); }
  void quarantine(std::uint32_t federate, const order::Failure& failure);

  /// Runs federates for a moment, and proposes what they did.
  void work(Time heard);
  /// Does a little of what can wait for live work: ticks that are long overdue, and the links' backlogs.
  /// Returns whether it did anything.
  bool catch_up(Time heard);
  /// Lets out what is committed. Returns how long it can wait.
  Duration release();

  /// Call four times a second.
  void review_stop() { has_work_ = stops_.review() || has_work_; }
  void attend_stop() { stops_.attend(); }
  void on_stop_question(WorkerAddress from, const StopQuestion& question);
  void on_stop_answer(const StopAnswer& answer);

  /// Starts no more work, so that the process can leave.
  void wind_down() { winding_down_ = true; }
  /// Gives sinks nothing more, and proposes how far they have got, so that the next leader repeats nothing.
  void part();
  [[nodiscard]] bool settled() const {
    return gate_.released() == gate_.sealed() && (parted_ || !is_leaving());
  }
  [[nodiscard]] bool has_wound_down() const { return winding_down_ && settled(); }
  /// A federate was released, and its state can only come from a fresh replay.
  [[nodiscard]] bool wants_replay() const { return wants_replay_ && !gate_.has_unsealed() && settled(); }
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }
  [[nodiscard]] std::vector<CodeId> needed_code() const { return code_keeper_.running(true); }
  /// Why it has dropped its open batch. It has then proposed its last, and only a fresh replay can go on.
  [[nodiscard]] std::optional<order::StateLog::Obstacle> dropped() const { return dropped_; }
  void save_each_step_for(Duration span) { engine_.states().save_each_step_until(engine_.now() + span); }
  /// `brief` leaves out what costs a pass over the federates.
  void describe(protocol::ShardStatus& status, bool brief) const;
  [[nodiscard]] std::optional<protocol::FederateStatus> explain(const protocol::Explain& asked);

 private:
  /// A moment of work ends at this time, or when the open batch has this size.
  struct Slice {
    Time end{};
    Time pressed_end{};  // Instead, while the worker is under pressure.
    std::size_t full = 0;
  };

  Duration monotonic() { return seat_.clock.source().monotonic(); }
  Time read_clock();
  [[nodiscard]] bool is_leaving() const { return winding_down_ || wants_replay_; }
  [[nodiscard]] bool may_log() const;
  [[nodiscard]] std::optional<std::string> no_room() const;
  [[nodiscard]] bool sealed_through_stop() const;
  [[nodiscard]] protocol::Hold hold() const;
  [[nodiscard]] std::vector<protocol::Backlog> backlogs() const;
  void release_federate(ClientId client, std::uint32_t federate, std::function<void()> answer);
  Slice slice_from(Time start);
  bool is_over(Slice slice, Time now);
  /// Lets in, for a moment, what had to wait and is now needed. Returns the time.
  Time admit(Time start);
  void run_federates(Time heard, Time start);
  bool may_catch_up();
  /// Adds the states of the open batch's steps. Returns false if it had to drop the batch instead.
  bool save_states();
  void seal();

  Seat seat_;
  std::unique_ptr<Replayer> replayed_;
  link::Epoch epoch_;
  CommitGate gate_;
  order::Engine engine_;
  LeaderParts parts_;
  LeaseBound lease_bound_;
  CodeKeeper code_keeper_;
  ClockLog clock_log_;
  HoldWatch hold_watch_;
  Links links_;
  Fence fence_;
  Admission admission_;
  Subscriptions subscriptions_;
  SealPacer pacer_;
  TickPacer ticks_;
  SinkFeed sinks_;
  Snapshotter snapshotter_;
  StopKeeper stops_;

  Duration lost_;
  Duration slept_;
  std::optional<Time> held_since_;
  bool has_work_ = true;
  Duration snapshot_at_ = forever;  // Or the next move to new code.
  std::uint64_t sealed_activity_ = 0;
  std::optional<Tag> sealed_stop_;
  std::uint64_t close_calls_ = 0;
  Index last_active_;  // The last entry with work that a stop must wait for.
  bool winding_down_ = false;
  bool wants_replay_ = false;
  bool parted_ = false;
  std::optional<order::StateLog::Obstacle> dropped_;
  std::optional<std::string> failure_;
};

}  // namespace tw::shard

#pragma once

#include <memory>

#include "shard/copy_context.hpp"
#include "shard/lead/code_keeper.hpp"
#include "shard/lead/flush_timer.hpp"
#include "shard/lead/hold_watch.hpp"
#include "shard/lead/lease_keeper.hpp"
#include "shard/lead/links.hpp"
#include "shard/lead/runner.hpp"
#include "shard/recover/replayer.hpp"
#include "shard/recover/snapshotter.hpp"
#include "shard/serve/sink_feed.hpp"
#include "shard/serve/subscriptions.hpp"

namespace tw::shard {

/// What a copy lends its leader.
struct LeaderContext {
  const CopyContext& copy;
  replication::Consensus& consensus;
  const Trimmer& trimmer;
  const CodeTracker& code_tracker;
  Counters& counters;
  bool log_predates_start = false;  // Its last entry is from before every leader that this process has known.
};

/// A shard at work, for as long as this copy leads it. When it is deposed it is thrown away whole, with all
/// that it had not committed.
class Leader {
 public:
  /// `replayed` has been fed the whole log.
  Leader(const LeaderContext& context, std::shared_ptr<Replayer> replayed, const Round& round);

  /// Its first batch is committed, so it knows that it leads.
  [[nodiscard]] bool serving() const { return gate_.released() >= epoch_; }

  void on_link_frame(WorkerAddress from, const Envelope& envelope, ByteView message);
  void on_fetched(WorkerAddress from, Fetched answer) {
    subscriptions_.on_fetched(from, std::move(answer), monotonic());
  }
  void on_reconnect(WorkerAddress peer) { links_.reconnected(peer, monotonic()); }
  /// `answer` sends the client the shard's status.
  void on_request(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
                  std::function<void()> answer);
  void on_client_closed(ClientId client);
  void set_lag(std::uint32_t federate, Duration lag) { engine_.set_lag(federate, lag); }
  void quarantine(std::uint32_t federate, const std::string& reason);

  /// Runs the federates that are not overdue.
  void work(Time heard, const Quantum& quantum);
  /// Returns whether there was any work of that kind.
  bool work_in_background(Background kind, Time heard, const Quantum& quantum);
  /// Proposes what has been done, if its flush time has come.
  void seal();
  /// Its last turn of live work left some undone.
  [[nodiscard]] bool has_live_work() const { return !unread_.empty() || (runner_.has_work() && may_log()); }
  [[nodiscard]] bool is_crowded() const { return flush_.is_crowded(); }
  /// For so long, nothing that arrives could leave any sooner for being read.
  [[nodiscard]] Duration idle_time(Time now);
  /// Until its next alarm or timeout.
  [[nodiscard]] Duration until_due(Time now);
  [[nodiscard]] std::uint64_t overruns() const { return engine_.mishaps().overruns; }
  /// Lets out what is committed. Returns how long it can wait.
  Duration release();

  /// Call four times a second.
  void review_stop() {
    if (stops_.review()) runner_.wake();
  }
  void attend_stop() { stops_.attend(); }

  [[nodiscard]] bool has_proposed_all() const { return gate_.batch().empty(); }
  /// The entry after which a replay would have the state that it has now, if there is one.
  [[nodiscard]] std::optional<Index> state_as_of() const;
  /// No move is waiting for its commit, and nothing else stands in the way of one from `roster`.
  [[nodiscard]] bool may_log_move(const Roster& roster) const {
    return may_log() && !state_.stop && tables_.roster.version <= roster.version;
  }
  void log_move(const history::Move& move);
  /// Once it serves: the last roster that is committed.
  [[nodiscard]] const Roster& roster() const { return committed_roster_; }
  [[nodiscard]] bool hears(ShardId sender) const { return links_.hears(sender); }

  /// Starts no more work, so that the process can leave.
  void wind_down() { winding_down_ = true; }
  [[nodiscard]] bool settled() const { return gate_.released() == gate_.sealed(); }
  /// A federate was released, and its state can only come from a fresh replay.
  [[nodiscard]] bool wants_replay() const { return wants_replay_ && !gate_.has_unsealed() && settled(); }
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }
  [[nodiscard]] std::vector<CodeId> running_code() const { return code_keeper_.running(); }
  /// `brief` leaves out what costs a pass over the federates.
  void describe(protocol::ShardStatus& status, bool brief) const;
  [[nodiscard]] std::optional<protocol::FederateStatus> explain(const protocol::Explain& asked);

 private:
  struct Parcel {
    WorkerAddress from;
    Envelope envelope;
    Bytes message;
    Time heard{};  // All that had come by then is read, or ahead of it.
  };

  [[nodiscard]] bool may_be_handing_over() const;
  bool may_read_parcels();
  /// All that reached this host by then has been read.
  [[nodiscard]] Time read_through(Time heard) const {
    return unread_.empty() ? heard : std::min(heard, unread_.front().heard);
  }
  void take_unread_parcels();
  [[nodiscard]] Duration monotonic() const { return context_.copy.monotonic(); }
  [[nodiscard]] Quantum new_quantum() const { return {context_.copy.clock.source(), Scheduler::quantum}; }
  void seal_if_full();
  [[nodiscard]] bool may_log() const;
  [[nodiscard]] protocol::Hold hold() const;
  void release_federate(ClientId client, std::uint32_t federate, std::function<void()> answer);

  LeaderContext context_;
  std::shared_ptr<Replayer> replayed_;
  order::State& state_ = replayed_->state();
  Tables& tables_ = replayed_->tables();
  link::Epoch epoch_;
  CommitGate gate_;
  order::Engine engine_;
  LeaderParts parts_;
  LeaseKeeper lease_keeper_;
  CodeKeeper code_keeper_;
  ClockLog clock_log_;
  HoldWatch hold_watch_;
  Links links_;
  Credit credit_;
  IngressSessions ingress_;
  Admission admission_;
  Subscriptions subscriptions_;
  FlushTimer flush_;
  SinkFeed sinks_;
  Snapshotter snapshotter_;
  StopKeeper stops_;
  Runner runner_;

  Roster committed_roster_ = tables_.roster;
  std::deque<Parcel> unread_;
  Duration reading_since_ = forever;  // Parcels, in this turn.
  Time heard_ = Time::min();          // As of the last turn.
  Duration snapshot_at_ = forever;
  bool winding_down_ = false;
  bool wants_replay_ = false;
  std::optional<std::string> failure_;
};

}  // namespace tw::shard

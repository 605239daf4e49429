#pragma once

#include <memory>

#include "shard/lead/hold_watch.hpp"
#include "shard/lead/lease_bound.hpp"
#include "shard/lead/recent_commits.hpp"
#include "shard/lead/runner.hpp"
#include "shard/lead/sealer.hpp"
#include "shard/recover/replayer.hpp"
#include "shard/recover/snapshotter.hpp"
#include "shard/serve/requests.hpp"
#include "shard/serve/sink_feed.hpp"

namespace tw::shard {

/// What a copy lends its leader.
struct LeaderContext {
  const CopyContext& copy;
  replication::Consensus& consensus;
  const Room& room;
  Trimmer& trimmer;
};

/// A shard at work, for as long as this copy leads it. It takes its parts through each turn: run, seal, and
/// let out what is committed. When it is deposed it is thrown away whole, with all that it had not committed.
class Leader {
 public:
  /// `replayed` has been fed the whole log.
  Leader(const LeaderContext& context, std::unique_ptr<Replayer> replayed, const Round& round);

  /// Its first batch is committed, so it knows that it leads.
  [[nodiscard]] bool serving() const { return gate_.released() >= epoch_; }
  /// Its ticks are so long overdue that they run in spare time.
  [[nodiscard]] bool is_far_behind() const { return runner_.is_far_behind(); }

  void on_link_frame(WorkerAddress from, const Envelope& envelope, ByteView message);
  void on_recalled(WorkerAddress from, const Recalled& answer) {
    subscriptions_.on_recalled(from, answer, copy_.monotonic());
  }
  SettingsKeeper& settings() { return settings_; }
  [[nodiscard]] std::vector<ShardId> unheard_shards() const { return links_.unheard(copy_.monotonic()); }
  void on_reconnect(WorkerAddress peer) { links_.reconnected(peer, copy_.monotonic()); }
  /// `answer` sends the client the shard's status.
  void on_request(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
                  std::function<void()> answer);
  void on_readings(ClientId client, const protocol::Items& readings, const protocol::Permit& permit) {
    if (requests_.has_released()) return;
    prepare_for_input();
    admission_.on_items(client, readings, permit);
  }
  /// The earliest monotonic time for it, or `forever` if the shard has no seats.
  [[nodiscard]] Duration next_cycle_for_seats() const {
    return state_.pools.by_name().empty() ? forever : cycle_.next_at(gate_.uncommitted_entries());
  }
  void on_client_closed(ClientId client) { requests_.forget(client); }
  void set_lag(std::uint32_t federate, Duration lag) { engine_.set_lag(federate, lag); }
  void quarantine(std::uint32_t federate, const order::Failure& failure);
  /// Returns false if it can log nothing just now.
  bool log(const history::Move& move);
  void save_each_step_for(Duration span) { engine_.states().save_each_step_until(engine_.now() + span); }

  /// Runs federates for a moment, and proposes what they did.
  void work(Time heard);
  /// Does a little of what can wait for live work: ticks that are long overdue, and the links' backlogs.
  /// Returns whether it did anything.
  bool catch_up(Time heard);
  /// Lets out what is committed. Returns how long it can wait.
  Duration release();

  /// Call four times a second.
  void review();
  void attend_stop(bool gives_up_on_clients) {
    stops_.attend();
    if (gives_up_on_clients) admission_.turn_away_late_tags();
  }
  void on_stop_question(WorkerAddress from, const StopQuestion& question);
  void on_stop_answer(const StopAnswer& answer);

  /// Starts no more work, so that the process can leave.
  void wind_down() { winding_down_ = true; }
  /// Gives sinks nothing more, and proposes how far they have got, so that the next leader repeats nothing.
  void close_sinks();
  [[nodiscard]] bool has_wound_down() const { return winding_down_ && has_left(); }
  /// A federate was released or mended, which takes a fresh replay.
  [[nodiscard]] bool wants_replay() const {
    return requests_.has_released() && !gate_.has_unsealed() && has_left();
  }
  /// Why it has dropped its open batch. It has then proposed its last, and only a fresh replay can go on.
  [[nodiscard]] std::optional<order::StateLog::Obstacle> dropped() const { return sealer_.dropped(); }
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }

  /// Those that the schedules name, or that new settings wait for.
  [[nodiscard]] std::vector<CodeId> needed_modules() const;
  // These two are in leader_status.cpp. `brief` leaves out what costs a pass over the federates.
  void describe(protocol::ShardStatus& status, bool brief) const;
  [[nodiscard]] std::optional<protocol::FederateStatus> explain(const protocol::Explain& asked);

 private:
  // A leader that is leaving starts no work. Once all that it proposed is committed it closes its sinks, and
  // once that is committed too it has left.
  [[nodiscard]] bool is_leaving() const { return winding_down_ || requests_.has_released(); }
  [[nodiscard]] bool has_left() const { return sinks_closed_ && gate_.released() == gate_.sealed(); }
  [[nodiscard]] bool may_log() const;
  [[nodiscard]] std::optional<std::string> no_room() const;
  /// Call before the engine is given something from outside.
  void prepare_for_input();
  void seal();
  /// Returns when to call it again.
  Duration look_for_modules(Duration now);
  /// Returns when to call it again.
  Duration serve_readers(Duration now);
  [[nodiscard]] protocol::Hold hold() const;
  /// The module that the federate waits for, unless that is only loading.
  [[nodiscard]] std::optional<CodeId> lacking_for(std::uint32_t federate) const;
  void describe_code(protocol::CodeStatus& code) const;
  void describe_rest(protocol::ShardStatus& status) const;

  LeaderContext context_;
  const CopyContext& copy_ = context_.copy;
  std::unique_ptr<Replayer> replayed_;
  order::State& state_ = replayed_->state();
  Tables& tables_ = replayed_->tables();
  link::Epoch epoch_;
  Time began_ = copy_.clock.local();
  RecentCommits recent_commits_;
  CommitGate gate_;
  order::Engine engine_;
  LeaderParts parts_;
  LeaseBound lease_bound_;
  ClockLog clock_log_;
  HoldWatch hold_watch_;
  Links links_;
  Fence fence_;
  Admission admission_;
  Subscriptions subscriptions_;
  SinkFeed sinks_;
  Snapshotter snapshotter_;
  StopKeeper stops_;
  SettingsKeeper settings_;
  BackupDesk backups_;
  MendDesk mends_{parts_, engine_.binder(), sinks_};
  Requests requests_;
  Cycle cycle_{state_};
  Runner runner_;
  Sealer sealer_;

  Duration snapshot_at_ = forever;  // Or the next look at modules or settings.
  Duration look_for_modules_at_ = Duration::min();
  bool winding_down_ = false;
  bool sinks_closed_ = false;  // Also during a handover, which may fail.
  std::optional<std::string> failure_;
};

}  // namespace tw::shard

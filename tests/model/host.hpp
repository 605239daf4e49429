#pragma once

#include <optional>

#include "model/spy.hpp"
#include "order/engine.hpp"
#include "storage/sim/sim_shelf.hpp"

namespace tw::sequential {

/// One shard's engine with a log in memory, where every batch commits at once. It turns the log into a trace,
/// and throws Error on a broken frontier, a quarantine, or a replay that differs.
class Host {
 public:
  struct Message {
    Channel channel = 0;
    Tag tag;
    Bytes payload;
  };

  Host(const ShardSpec& spec, const abi::Catalog& catalog, Spy& spy, Time now, order::TardyPace pace);

  [[nodiscard]] const ShardSpec& spec() const { return spec_; }
  order::Engine& engine() { return *engine_; }

  /// Call after each use of the engine, while its time is still the same.
  void commit();
  /// What has been emitted since the last call, and the frontiers that follow it.
  std::pair<std::vector<Message>, order::News> release();

  /// Logs the next piece of a round of snapshots.
  void snapshot_a_little();
  /// Replaces the state by a replay, from the last whole round of snapshots or from the start.
  /// The new clock may be behind the old one.
  void restart(bool from_snapshots, Time now);
  void back_from_pause(Duration pause);
  /// Call at the end of the run.
  void note_what_waits();

 private:
  Observed& observed(std::uint32_t federate) { return (*spy_.trace)[spec_.federates[federate].id]; }
  Moment moment() { return {engine_->now(), ++records_}; }
  /// Each engine gets a shift of its own, as if its host's clock were off.
  void start_engine(Time now);
  [[nodiscard]] Duration shift_of(std::uint32_t federate) const {
    return spec_.federates[federate].maxwait.share_of(shift_);
  }
  void note_step(const history::Step& step);
  void note_emit(const history::Emit& emit);
  void note_arrival(Channel channel, Tag tag);
  void note_effect(const history::Effect& effect);
  std::unique_ptr<order::State> replay(bool from_snapshots);

  const ShardSpec& spec_;
  const abi::Catalog& catalog_;
  Spy& spy_;
  storage::SimShelf shelf_;
  std::unique_ptr<order::State> state_;
  history::Writer batch_;
  std::optional<order::Engine> engine_;
  std::vector<Bytes> log_;
  std::vector<Message> emitted_;
  std::vector<Tag> announced_;      // By channel.
  std::vector<Duration> maxwaits_;  // By the log.
  Duration shift_{};                // Likewise.
  std::uint64_t records_ = 0;
  bool overrun_recorded_ = false;
  Time back_since_;

  std::uint32_t next_snapshot_ = 0;
  std::size_t round_start_ = 0;
  std::optional<std::size_t> last_whole_round_;
};

}  // namespace tw::sequential

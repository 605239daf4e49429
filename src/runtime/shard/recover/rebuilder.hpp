#pragma once

#include <map>
#include <memory>

#include "base/clock.hpp"
#include "shard/recover/replayer.hpp"
#include "shard/worker/environment.hpp"

namespace tw::shard {

/// Replays a copy's log from its last round, a portion at a time, and starts again whenever the log or the
/// set of barred federates has changed under it.
class Rebuilder {
 public:
  struct Rebuilt {
    std::unique_ptr<Replayer> replayer;
    const Round& round;
  };

  Rebuilder(const ShardSpec& spec, const abi::Catalog& catalog, CodeStore* codes, Shelf& shelf,
            storage::Log& log, Clock& clock, Observer& observer)
      : spec_(spec),
        catalog_(catalog),
        codes_(codes),
        shelf_(shelf),
        log_(log),
        clock_(clock),
        observer_(observer) {}

  /// The same thread sends other shards' heartbeats.
  static constexpr Duration portion_time = std::chrono::milliseconds{2};

  /// Returns whether it stopped only to let other work run.
  bool replay_through(Index last, Duration portion = portion_time);
  /// The same for the whole log. It then starts the federates.
  bool prepare_to_lead();
  /// The entry that it wants next, if a replay is under way.
  [[nodiscard]] std::optional<Index> next() const;
  [[nodiscard]] bool has_read() const { return replayer_ && replayer_->last_term(); }
  /// Null unless a replay is under way.
  Replayer* replayer() { return replayer_.get(); }
  /// Some federate is broken here, and sound at the leader.
  [[nodiscard]] bool differs() const;
  /// A replay that began now would have less to read.
  bool is_overtaken();
  /// Code that this copy does not have, and could not lead without as the replay stands.
  [[nodiscard]] std::optional<CodeId> lacking_code() const;
  /// No log before format 6 names a sink's module. A node that was away for that log's last term may have
  /// missed a start with newer code, so it leaves it to another to bind the sinks.
  [[nodiscard]] bool has_missed_sinks_modules() const;
  /// It cannot get further until a module has loaded.
  [[nodiscard]] bool awaits_load() const { return replayer_ && awaits_load_; }
  /// Some module of the round that it replays from is still loading.
  bool is_loading();
  /// Starts again if that code has been brought meanwhile.
  void look_for_code();
  /// Hands the state over, if `prepare_to_lead` has got through.
  std::optional<Rebuilt> finish();
  void abandon() { replayer_.reset(); }
  /// Why the log cannot be replayed at all.
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }

  /// Runs none of that federate's code until the log holds a later release. A bar from an earlier process
  /// keeps its `date`.
  void bar(std::uint32_t federate, order::Failure failure, std::optional<order::BarDate> date = {});
  /// Those whose calls have run out of time since it was last asked, in any state that it built.
  order::Barred take_interrupted() { return std::exchange(interrupted_, {}); }
  [[nodiscard]] bool awaits_release() const { return !barred_.empty(); }

 private:
  [[nodiscard]] bool fits_log() const;
  [[nodiscard]] bool has_old_sinks() const;
  bool begin();
  bool replay_portion(Index last, Duration portion);
  /// Goes on from the federate `next`. Returns as `replay_through`.
  bool start_portion(std::uint32_t& next, Duration portion, bool with_python);
  void date_bar(std::uint32_t federate, order::BarDate date);
  void lift_bar(std::uint32_t federate);
  void note_quarantines(Index index);
  /// A quarantine that has ended before that round shows a release which this copy may never read.
  void honour_releases_before(const Round& round);
  /// Returns whether the entry just replayed gives a broken federate another chance.
  bool honour_releases(Index index);

  const ShardSpec& spec_;
  const abi::Catalog& catalog_;
  CodeStore* codes_;
  Shelf& shelf_;
  storage::Log& log_;
  Clock& clock_;
  Observer& observer_;
  const Term term_at_start_ = log_.term_at(log_.last());
  RoundFinder rounds_;
  std::unique_ptr<Replayer> replayer_;
  Index begun_at_ = 0;  // The end of the log at that time.
  order::Barred barred_;
  order::Barred interrupted_;
  std::map<std::uint32_t, order::BarDate> barred_at_;
  std::optional<std::string> failure_;
  std::uint32_t loaded_ = 0;  // The federates before this one are ready to run, as the replay stands.
  std::uint32_t warmed_ = 0;  // Those before this one have been started once, so a takeover has less to do.
  bool awaits_load_ = false;
  std::vector<CodeId> loading_;
};

}  // namespace tw::shard

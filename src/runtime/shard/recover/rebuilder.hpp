#pragma once

#include <array>
#include <map>
#include <memory>

#include "base/quantum.hpp"
#include "shard/environment.hpp"
#include "shard/recover/replayer.hpp"
#include "shard/recover/side_thread.hpp"

namespace tw::shard {

/// Replays a copy's log from its last round, a quantum at a time, and starts again whenever the log or the
/// set of barred federates has changed under it. What a quantum is too short for goes to the side thread.
class Rebuilder {
 public:
  struct Rebuilt {
    std::shared_ptr<Replayer> replayer;  // It is destroyed on the side thread.
    const Round& round;
  };

  Rebuilder(const ShardSpec& spec, const abi::Catalog& catalog, CodeStore* codes, Shelf& shelf,
            storage::Log& log, const LongWork& long_work, Observer& observer)
      : spec_(spec),
        catalog_(catalog),
        codes_(codes),
        shelf_(shelf),
        log_(log),
        long_work_(long_work),
        observer_(observer) {}

  /// Returns whether it stopped only to let other work run.
  bool replay_through(Index last, const Quantum& quantum);
  /// The first entry that it has not run, if a replay is under way.
  [[nodiscard]] std::optional<Index> next() const { return work_ ? std::optional{next_} : std::nullopt; }
  /// It waits for the side thread, which will wake the worker.
  [[nodiscard]] bool is_busy() const { return work_ && work_->is_busy(); }
  /// Code that this copy does not have, and could not lead without as the replay stands. If the log
  /// `may_lack` steps that were let out, that includes the code for those.
  [[nodiscard]] std::optional<CodeId> lacking_code(bool may_lack) const {
    return work_ ? lacking_.at(may_lack ? 1 : 0) : std::nullopt;
  }
  /// A federate that runs on the leader has come out differently here, and a takeover would quarantine it.
  [[nodiscard]] bool differs() const { return work_ && difference_; }
  /// As far as it has replayed, a lease binds the leader.
  [[nodiscard]] bool is_bound() const {
    return work_ && !is_busy() && replayer().tables().lease.bound != Time::min();
  }
  /// Hands the state over, if the whole log has been replayed and nothing is left for the side thread.
  std::optional<Rebuilt> finish();
  /// The leader that was handed the state is gone, and its entries through `last`, of that term, have all
  /// that it did.
  void take_back(Index last, Term term);
  /// Or they do not.
  void let_go() { lent_.reset(); }
  void abandon() { work_.reset(); }
  /// Why the log cannot be replayed at all.
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }

  /// Runs none of that federate's code until the log holds a later release.
  void bar(std::uint32_t federate, std::string reason);

 private:
  struct Difference {
    std::uint32_t federate = 0;
    Index before = 0;  // It arose before this entry.
  };

  [[nodiscard]] Replayer& replayer() const { return *work_->value(); }
  [[nodiscard]] bool fits_log() const;
  bool later_snapshots_may_help();
  bool begin();
  void look_at_sizes();
  bool feed(Index last, const Quantum& quantum);
  /// Takes note of what the replayer has done. Returns false if it must start afresh.
  bool review();
  void note_difference();
  /// Returns whether that gives a broken federate another chance.
  bool honour_release(std::uint32_t federate, Index index);

  const ShardSpec& spec_;
  const abi::Catalog& catalog_;
  CodeStore* codes_;
  Shelf& shelf_;
  storage::Log& log_;
  LongWork long_work_;
  Observer& observer_;
  RoundFinder rounds_;
  std::shared_ptr<SideWork<std::unique_ptr<Replayer>>> work_;
  std::shared_ptr<SideWork<std::unique_ptr<Replayer>>> lent_;  // To the leader.
  bool may_be_large_ = false;  // The round does not show that every state is small.
  bool reviewed_ = false;
  bool measured_ = false;
  Index next_ = 0;
  std::array<std::optional<CodeId>, 2> lacking_;
  std::optional<Difference> difference_;
  Index begun_at_ = 0;  // The end of the log at that time.
  order::Barred barred_;
  std::multimap<Index, std::uint32_t> written_off_;  // By the round after which the log says so.
  std::map<std::uint32_t, Index> barred_at_;         // Only a release after this entry lifts the bar.
  std::optional<std::string> failure_;
};

}  // namespace tw::shard

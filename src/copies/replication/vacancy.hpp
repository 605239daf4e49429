#pragma once

// A copy that restarts must hear from both of the others, so one that is dead would hold it up for good. The
// leader therefore gives up the place of a silent copy, in two steps:
//
// 1. It closes the place, and so does its follower. Neither hears that process again.
// 2. Once both have stored that in the leader's term, and hold its log, the place is vacant. The shard is
//    then one of two copies, each of which need hear only from the other.
//
// Any start that is claimed for the place ends the vacancy, and no process counts before both disks have its
// claim. Only one of them can be old, so the other tells a copy that restarts whether the vacancy stands.
// An empty disk can tell nothing, so beside one the other copy must have joined. If it has, its word is
// enough: a claim that reached only one disk has never counted. A vouch is no exception, since it speaks only
// for its own disk: one that had missed the end of the vacancy would go on beside an empty one.
//
// While it does, the leader may name another holder, which starts like a replaced disk. A backup may hold a
// naming that never reached the other disk, so the former holder's next claim outranks a naming, and only a
// disk that is known to be current lets a claim end a vacancy. tests/spin/vacancy.pml is the model.

#include "replication/local.hpp"

namespace tw::replication {

/// A leader's part in that.
class Vacating {
 public:
  /// The follower that is current, if only one is.
  struct Partner {
    CopyId id = 0;
    Index synced = 0;
  };

  explicit Vacating(Local& local) : local_(local), began_(local.now()) {}

  void on_answer(CopyId from, const Census& answer) { stored_by_[from] = answer.places; }
  void on_restarted(CopyId copy) { stored_by_[copy].reset(); }
  void poll(std::optional<Partner> partner);
  /// Closes the place of a copy that is not silent.
  void evict(CopyId copy);
  /// That copy must get no answer, or it would claim its place before another could be named.
  [[nodiscard]] bool keeps_out(CopyId copy) const { return !local_.has_come(kept_out_until_[copy]); }

  /// Once both disks have it.
  [[nodiscard]] std::optional<Vacancy> vacancy() const;
  /// For the place that `vacancy` names.
  void name_holder(Holder holder);

 private:
  /// What the log held when this leader first saw that place closing.
  struct Closure {
    Place place;
    Index last = 0;
  };

  [[nodiscard]] Duration silence_of(CopyId copy) const;
  [[nodiscard]] bool is_on_both_disks(CopyId copy) const;
  void close(CopyId copy);
  void finish_closing(CopyId copy, Partner partner);
  void tell(CopyId partner);

  Local& local_;
  Duration began_;  // Or when it last named a holder.
  std::array<std::optional<Places>, max_copies> stored_by_;
  std::optional<Closure> closure_;
  std::array<Duration, max_copies> kept_out_until_{long_ago, long_ago, long_ago, long_ago, long_ago};
  Duration told_at_ = long_ago;
};

}  // namespace tw::replication

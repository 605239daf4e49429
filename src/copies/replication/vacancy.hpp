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
//
// Among five copies a start does without one peer anyway, so a place is given up only to be given away. The
// steps are the same, with a majority for "both", but no start is excused by a vacancy. To the others a new
// holder is an empty disk, and so is a former one that comes back (recovery.hpp).

#include "replication/local.hpp"

namespace tw::replication {

/// A leader's part in that.
class Vacating {
 public:
  /// A follower that is current.
  struct Partner {
    CopyId id = 0;
    Index synced = 0;
  };
  using Partners = boost::container::static_vector<Partner, max_copies - 1>;

  explicit Vacating(Local& local);

  void on_answer(CopyId from, const Census& answer) { peers_[from].stored = answer.places; }
  void on_restarted(CopyId copy) { peers_[copy].stored.reset(); }
  void poll(const Partners& partners);
  void evict(CopyId copy);
  /// That copy must get no answer, or it would claim its place before another could be named.
  [[nodiscard]] bool keeps_out(CopyId copy) const { return !local_.has_come(peers_[copy].kept_out_until); }

  [[nodiscard]] std::vector<Absence> absences(const Partners& partners) const;
  void name_holder(CopyId copy, Holder holder);

 private:
  /// What the log held when this leader first saw that place closing.
  struct Closure {
    Place place;
    Index last = 0;
  };

  struct Peer {
    Duration expected_since{};     // This leader began, or named its holder.
    std::optional<Places> stored;  // On its disk.
    std::optional<Closure> closure;
    Duration kept_out_until = long_ago;
    Duration told_at = long_ago;
  };

  [[nodiscard]] Duration silence_of(CopyId copy) const;
  [[nodiscard]] bool has_stored(CopyId peer, CopyId copy) const;
  [[nodiscard]] bool is_vacant(CopyId copy) const;
  [[nodiscard]] bool is_to_be_told(CopyId partner, const Partners& partners) const;
  void close(CopyId copy);
  void finish_closing(CopyId copy, const Partners& partners);
  void tell(CopyId partner);

  Local& local_;
  std::array<Peer, max_copies> peers_;
};

}  // namespace tw::replication

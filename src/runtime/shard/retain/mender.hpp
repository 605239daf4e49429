#pragma once

#include <map>

#include "shard/worker/envelope.hpp"
#include "shard/worker/environment.hpp"
#include "storage/repairs.hpp"

namespace tw::shard {

/// Scrubs one copy's log, and gets rid of damage in the least harmful way: by the same entries from other
/// copies, by trimming what the shard no longer needs, or else by giving the log up for the others to refill.
/// It has one question open at a time, since an answer may be as large as an entry.
class Mender {
 public:
  Mender(const ShardSpec& spec, WorkerAddress self, storage::Log& log, Network& network, Observer& observer);

  void scrub() { repairs_.scrub(); }
  /// The shard needs the entries from `needed_from` on. Returns when to call again.
  Duration poll(Duration now, Index needed_from);
  struct Standing {
    bool has_log = false;  // This copy is not being refilled itself.
    bool vouched = false;
  };
  /// Throws DecodeError.
  void on_peer_frame(WorkerAddress from, Envelope::Kind kind, ByteView message, Standing standing,
                     Duration now);

  /// The copy must do nothing with its log but lend and borrow.
  [[nodiscard]] bool is_in_doubt() const { return repairs_.is_in_doubt(); }
  /// It has asked all round, and still cannot read an entry that somebody waits for.
  [[nodiscard]] bool is_stuck() const { return stuck_; }
  /// Empty if none is known.
  [[nodiscard]] std::string describe_damage() const;
  void replace_peer(WorkerAddress former, WorkerAddress holder);

 private:
  struct Wanted;
  struct Given;

  struct Lender {
    WorkerAddress address;
    Duration patience{};
  };
  /// A lender's word that it has no more to give.
  struct Refusal {
    std::optional<Index> of;  // The entry that it lacks. None if it has given them all, and that was no cure.
    bool can_refill = false;
    bool alone = false;
  };
  /// For one piece of damage.
  struct Search {
    Index last = 0;
    std::vector<storage::Entry> found;
    std::map<NodeId, Refusal> refusals;
  };

  const storage::Damage& choose(const std::vector<storage::Damage>& all);
  /// Returns false if every lender has refused.
  bool ask(const storage::Damage& damage, const Search& search, Duration now);
  void give(WorkerAddress to, const Wanted& wanted, Standing standing);
  void take(WorkerAddress from, Given given, Duration now);
  void do_without(const storage::Damage& damage, const Search& search, Index needed_from);

  const ShardSpec& spec_;
  storage::Log& log_;
  storage::Repairs& repairs_;
  Network& network_;
  Observer& observer_;
  std::vector<Lender> lenders_;       // The first is asked first.
  std::map<Index, Search> searches_;  // By the damage's first entry.
  Index turn_ = 0;                    // The damage from this entry on comes next.
  bool asking_ = false;
  Duration ask_at_{};
  bool stuck_ = false;
  bool warned_ = false;
  bool gave_up_ = false;
};

}  // namespace tw::shard

#pragma once

#include <map>

#include "shard/copy_context.hpp"
#include "shard/retain/fetch.hpp"
#include "storage/repairs.hpp"

namespace tw::shard {

/// Scrubs one copy's log, and gets rid of damage in the least harmful way: by the same entries from another
/// copy, by trimming what the shard no longer needs, or else by giving the log up for the others to refill.
class Repairer {
 public:
  explicit Repairer(const CopyContext& copy);

  void scrub() { repairs_.scrub(); }
  /// The shard needs the entries from `needed_from` on. Returns when to call again.
  Duration poll(Duration now, Index needed_from);
  /// `has_log`: this copy is not being refilled itself.
  Fetched give(const Fetch& question, bool has_log, const Quantum& quantum);
  void on_fetched(WorkerAddress from, Fetched answer);

  /// An entry that is asked for cannot be read, and no other copy could mend it.
  [[nodiscard]] bool is_stuck() const { return stuck_; }
  /// Empty if none is known.
  [[nodiscard]] std::string describe_damage() const;

  /// What a copy's former holder said no longer counts.
  void on_moved() { answers_.clear(); }

 private:
  /// For each copy that has answered about one stretch, whether it could refill this one.
  using Answers = std::map<NodeId, bool>;

  void ask(WorkerAddress copy, Index stretch, Index last);
  void do_without(const storage::Damage& damage, const Answers& answers, Index needed_from);

  const CopyContext& copy_;
  storage::Repairs& repairs_;
  std::map<Index, Answers> answers_;  // By the stretch's first entry.
  Duration ask_at_{};
  std::map<std::pair<Index, NodeId>, std::vector<storage::Entry>> gathered_;  // By stretch and giver.
  bool warned_ = false;
  bool stuck_ = false;
  bool gave_up_ = false;
};

}  // namespace tw::shard

#pragma once

#include <map>

#include "shard/envelope.hpp"
#include "shard/environment.hpp"
#include "storage/repairs.hpp"

namespace tw::shard {

/// Scrubs one copy's log, and gets rid of damage in the least harmful way: by the same entries from another
/// copy, by trimming what the shard no longer needs, or else by giving the log up for the others to refill.
class Mender {
 public:
  Mender(const ShardSpec& spec, WorkerAddress self, storage::Log& log, Network& network, Observer& observer);

  void scrub() { repairs_.scrub(); }
  /// The shard needs the entries from `needed_from` on. Returns when to call again.
  Duration poll(Duration now, Index needed_from);
  /// `has_log`: this copy is not being refilled itself. Throws DecodeError.
  void on_peer_frame(WorkerAddress from, Envelope::Kind kind, ByteView message, bool has_log);

  /// Empty if none is known.
  [[nodiscard]] std::string describe_damage() const;

 private:
  struct Wanted;
  struct Given;
  /// For each copy that has answered about one stretch, whether it could refill this one.
  using Answers = std::map<NodeId, bool>;

  void give(WorkerAddress to, const Wanted& wanted, bool has_log);
  void take(WorkerAddress from, Given given);
  void do_without(const storage::Damage& damage, const Answers& answers, Index needed_from);

  const ShardSpec& spec_;
  WorkerAddress self_;
  storage::Log& log_;
  storage::Repairs& repairs_;
  Network& network_;
  Observer& observer_;
  std::map<Index, Answers> answers_;  // By the stretch's first entry.
  Duration ask_at_{};
  std::map<std::pair<Index, Index>, std::vector<storage::Entry>>
      gathered_;  // For stretches that others want.
  bool warned_ = false;
  bool gave_up_ = false;
};

}  // namespace tw::shard

#pragma once

#include <map>

#include "shard/move/lodging.hpp"
#include "shard/move/messages.hpp"

namespace tw::shard {

/// Where a worker looks up the copies that have moved, and learns that it has been given one. It keeps
/// nothing on disk, since the leader of a shard that has moved keeps telling all whom that concerns.
class Locator {
 public:
  Locator(WorkerAddress self, Network& network, Lodging& lodging)
      : self_(self), network_(network), lodging_(lodging) {}

  /// The worker has a copy of that shard, or could be given one.
  void watch(const ShardSpec& planned, bool is_held);
  void watch(ShardId shard, const std::vector<WorkerAddress>& planned);
  [[nodiscard]] bool may_hold(ShardId shard) const { return lodgers_.contains(shard); }
  /// The latest that it is sure of.
  [[nodiscard]] const Places& places_of(ShardId shard) const { return known_.at(shard).places; }
  [[nodiscard]] Sites sites_of(ShardId shard) const;
  /// The homes, and then those that the places name.
  [[nodiscard]] std::vector<WorkerAddress> likely_holders(ShardId shard) const;
  /// The worker has been given a copy of that shard, but not its place.
  [[nodiscard]] bool fills_first(ShardId shard) const {
    return may_hold(shard) && lodgers_.at(shard).fills_first;
  }

  /// Returns whether `places_of` has changed. Throws DecodeError.
  bool hear(ShardId shard, const Whereabouts& news);
  /// Asks the owner for a copy if the worker is named for one that it lacks.
  void take_if_named(ShardId shard, const Places& news);
  void give_up(ShardId shard) { lodging_.give_up(*lodgers_.at(shard).planned); }
  /// `copies` is how many the worker has.
  void answer(WorkerAddress from, ShardId shard, const Invitation& invitation, std::size_t copies);
  /// The frame, if any, for a worker that has asked this one a question for the shard's leader.
  [[nodiscard]] std::optional<Bytes> redirection(ShardId shard) const;
  /// The copy whose place this worker has, or `none`.
  [[nodiscard]] std::uint32_t named_copy(ShardId shard, const Places& news) const;

 private:
  struct Known {
    std::vector<WorkerAddress> planned;
    Places places{};
  };
  struct Lodger {
    const ShardSpec* planned = nullptr;
    bool is_absent = false;  // The worker has no copy, and the owner is neither making nor deleting one.
    bool fills_first = false;
  };

  WorkerAddress self_;
  Network& network_;
  Lodging& lodging_;
  std::map<ShardId, Known> known_;
  std::map<ShardId, Lodger> lodgers_;
};

}  // namespace tw::shard

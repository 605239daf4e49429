#pragma once

// Every worker has questions for the decider, whose copies cannot hold a connection to each. So only the
// first nodes call them. Any other node hands its questions to an earlier one, and the answers come back the
// same way.
//
// A relay neither reads nor keeps a frame. So the two ends see what any network may do: loss, doubles and
// disorder.

#include <map>
#include <optional>

#include "shard/worker/environment.hpp"

namespace tw::shard {

class RelayTree {
 public:
  /// So many nodes call the decider's copies themselves.
  static constexpr NodeId roots = 16;
  static constexpr NodeId children_per_node = 8;
  static constexpr NodeId parents_per_node = 4;
  /// With those whose better parents are silent.
  static constexpr NodeId most_children = children_per_node * parents_per_node;
  /// The worker that relays. In a cluster of more than `roots` nodes, every node must run it.
  static constexpr std::uint32_t relaying_worker = 1;

  struct Delivery {
    WorkerAddress from;
    ByteView frame;
  };

  RelayTree(WorkerAddress self, Network& network);

  [[nodiscard]] NodeId node() const { return self_.node; }

  /// Sends the frame to each of those workers, which may hold the decider.
  void ask(std::span<const WorkerAddress> holders, ByteView frame, Duration now);
  /// Sends the frame back along the way that the worker's last question came.
  void answer(WorkerAddress asker, ByteView frame);

  /// Takes what follows the envelope of a relayed frame, and returns the frame within if it is for this
  /// worker. Throws DecodeError.
  std::optional<Delivery> receive(WorkerAddress from, ByteView message, Duration now);
  void on_direct_question(WorkerAddress asker) { ways_back_.erase(asker); }
  void on_lost(WorkerAddress peer);
  void on_retired(std::span<const NodeId> nodes);

 private:
  /// The asker, and then the relays in the order that they had its question.
  using Way = std::vector<WorkerAddress>;

  void pass_up(Way way, std::span<const WorkerAddress> holders, ByteView frame, Duration now);
  void pass_down(Way way, WorkerAddress answerer, ByteView frame);
  std::optional<WorkerAddress> choose_parent(Duration now);
  void on_receipt(WorkerAddress from);
  void use_parent(std::size_t place);

  WorkerAddress self_;
  Network& network_;
  std::vector<WorkerAddress> parents_;  // The best first.
  std::size_t in_use_ = 0;              // Past the last parent, it calls the holders itself.
  std::optional<Duration> awaits_receipt_since_;
  Duration probe_at_ = Duration::min();
  std::map<WorkerAddress, Way> ways_back_;
};

}  // namespace tw::shard

#pragma once

// A worker's line to the shard that decides stops (see model/stop_plan.hpp). It asks for all the leaders on
// its thread, and tells the decider once that its process has started.

#include <optional>
#include <set>

#include "model/stop_plan.hpp"
#include "shard/stop/relay_tree.hpp"

namespace tw::shard {

struct StopQuestion {
  std::uint64_t serial = 0;
  bool started = false;  // The decider has yet to take note of this process.
  std::optional<Time> resume_at;
};

/// The decider sends it after a commit that began later than the question, so it is never out of date.
struct StopAnswer {
  std::uint64_t serial = 0;
  history::Stops stops;
  std::optional<Tag> stop;
  std::vector<history::Gap> gaps;
};

class StopLine {
 public:
  explicit StopLine(RelayTree& relays) : relays_(relays) {}

  /// Only the first call counts. `seed` is different at every start.
  void open(const StopPlan& plan, std::optional<Time> resume_at, std::uint64_t seed);
  /// None until it is open.
  [[nodiscard]] std::optional<ShardId> decider() const {
    return copies_.empty() ? std::nullopt : std::optional{decider_};
  }
  /// Where the decider's copies are thought to be, and where to search for them.
  void relocate(std::vector<WorkerAddress> likely, std::vector<WorkerAddress> possible);
  /// The workers that may lead the decider.
  [[nodiscard]] std::span<const WorkerAddress> holders() const {
    return is_searching_ ? everywhere_ : copies_;
  }

  /// The decider has yet to take note that this process has started.
  [[nodiscard]] bool is_new() const { return is_new_; }
  /// The answer to any question that leaves from now on has this serial, or a higher one.
  [[nodiscard]] std::uint64_t next_serial() const { return next_serial_; }
  /// Asks until such an answer comes.
  void ask();
  void on_connected(WorkerAddress peer);
  void on_lost(WorkerAddress peer) { in_reach_.erase(peer); }
  /// Returns how long it can wait.
  Duration poll(Duration now);
  /// Returns whether it answers a question of this process.
  bool hear(WorkerAddress from, const StopAnswer& answer);

  /// For the decider's leader.
  void answer(WorkerAddress to, const StopAnswer& answer);

  // For the other business that shards have with the decider. Nothing is sent again.
  void tell_decider(ByteView frame, Duration now) { relays_.ask(copies_, frame, now); }
  void tell(WorkerAddress to, ByteView frame) { relays_.answer(to, frame); }

 private:
  RelayTree& relays_;
  ShardId decider_ = 0;
  std::vector<WorkerAddress> copies_;
  std::vector<WorkerAddress> everywhere_;
  std::set<WorkerAddress> in_reach_;  // Any of those would say where the decider has moved to.
  bool is_searching_ = false;
  WorkerAddress likeliest_;
  std::optional<Time> resume_at_;
  bool is_new_ = true;
  std::uint64_t first_serial_ = 0;
  std::uint64_t next_serial_ = 0;
  std::optional<std::uint64_t> awaited_;  // The least serial that will do.
  std::optional<Duration> asking_since_;
  Duration ask_at_ = Duration::min();
};

}  // namespace tw::shard

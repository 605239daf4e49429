#pragma once

// Takes an edit through the shards. Only the decider's one record makes it happen, so this may die at any
// moment: before that record nothing has changed, and after it the shards finish by themselves.

#include "apply/edit.hpp"
#include "apply/leaders.hpp"

namespace tw::apply {

struct Outcome {
  enum class Kind : std::uint8_t {
    in_force,
    decided,      // The shards that are `behind` take it up once they can.
    refused,      // Another `apply` came first.
    unavailable,  // It has not begun.
    unknown,      // The decider fell silent as it was asked to decide.
    went_back,    // New code was tried, and the earlier code and settings are in force again.
    not_running,  // It is decided, but some federate keeps other code.
  };

  Kind kind = Kind::in_force;
  std::string reason;  // For the last five.
  std::uint64_t version = 0;
  std::optional<Time> from;  // The common tag, if it has one.
  std::vector<ShardId> behind;
  bool did_harm = true;  // If it went back. Otherwise it could not go on from its first stage.
};

class Coordinator {
 public:
  /// `patience` is for each stage. `plan` and `leaders` outlive this.
  Coordinator(const Plan& plan, Leaders& leaders, Duration patience);

  /// None if the decider is out of reach.
  std::optional<history::Edition> read_edition();
  /// The enumerators that had been claimed by then.
  [[nodiscard]] const std::vector<TypeFacts>& claims() const { return claims_; }
  /// Adds to those, with the next version.
  void claim(history::Claim more) { claim_ = std::move(more); }
  /// `author` is random. An edit with no differences only waits for the version that it is based on.
  Outcome apply(const Edit& edit, std::uint64_t author);
  /// Returns the shards that lack that version, or whose spares in use have yet to begin.
  std::vector<ShardId> await_spares(const std::vector<ShardId>& shards, std::uint64_t version) {
    return await(shards, version, true);
  }
  /// None if it is out of reach.
  std::optional<protocol::Reply> ask_decider(const protocol::Request& request);
  /// Gives the outcome `unavailable` if a shard that must agree to the edit's common tag is out of reach.
  std::optional<Outcome> find_absent_holder(const Edit& edit);

 private:
  /// Returns the shards that are not yet at that version.
  std::vector<ShardId> await(const std::vector<ShardId>& shards, std::uint64_t version,
                             bool with_spares = false);
  /// Returns why not all of them hold.
  std::optional<std::string> hold(const Edit& edit, const protocol::Proposed& proposed, Duration patience);
  Outcome decide(const Edit& edit, std::uint64_t author);

  const Plan& plan_;
  ShardId decider_;
  Leaders& leaders_;
  Duration patience_;
  std::vector<TypeFacts> claims_;
  history::Claim claim_;
  Duration tag_passes_at_{};  // On every node, for the last proposal.
};

}  // namespace tw::apply

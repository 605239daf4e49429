#pragma once

// Takes a version of the settings through the shards. Only the decider's one record makes it happen, so this
// may die at any moment: before that record nothing has changed, and after it the shards finish by
// themselves.

#include "apply/draft.hpp"
#include "apply/in_force.hpp"
#include "apply/leaders.hpp"

namespace tw::apply {

struct Outcome {
  enum class Kind : std::uint8_t {
    in_force,
    decided,      // The shards that are `behind` take it up once they can.
    refused,      // Another `apply` came first.
    unavailable,  // It has not begun.
    unknown,      // The decider fell silent as it was asked to decide.
    went_back,    // New code was tried, and is not confirmed.
    not_running,  // It is decided, and some federate has failed with it.
  };

  Kind kind = Kind::in_force;
  std::string reason;  // For the last five.
  std::uint64_t version = 0;
  std::optional<Time> from;  // The tag at which its params and code begin, if it has any.
  std::vector<ShardId> behind;
  bool did_harm = true;  // If it went back. Otherwise it could not be confirmed.

  [[nodiscard]] bool is_decided() const { return kind <= Kind::decided; }
};

class Coordinator {
 public:
  /// `patience` is for each stage. `plan` and `leaders` outlive this.
  Coordinator(const Plan& plan, Leaders& leaders, Duration patience);

  /// None if the decider is out of reach.
  std::optional<history::Edition> read_edition();
  /// The same with each federate's binding. `first` are the modules that the generation began with.
  std::optional<InForce> read_in_force(const std::vector<TypeCode>& first);
  /// The enumerators that had been claimed by then.
  [[nodiscard]] const std::vector<TypeFacts>& claims() const { return claims_; }
  /// Adds to those, with the next version.
  void claim(history::Claim more) { claim_ = std::move(more); }
  /// `author` is random. A draft that changes nothing only waits for the version that it is based on. Returns
  /// once every clock has passed the version's tag.
  Outcome apply(const Draft& draft, std::uint64_t author);
  /// The last version that this has had decided.
  [[nodiscard]] const history::Edition& decided() const { return offered_; }
  /// Returns the shards that still lack that version once every clock has passed the tag.
  std::vector<ShardId> await_until(const std::vector<ShardId>& shards, std::uint64_t version, Time tag) {
    return await(shards, version, time_until(tag));
  }
  /// Returns the shards that lack that version, or whose spares in use have yet to begin.
  std::vector<ShardId> await_spares(const std::vector<ShardId>& shards, std::uint64_t version) {
    return await(shards, version, patience_, true);
  }
  /// None if it is out of reach.
  std::optional<protocol::Reply> ask_decider(const protocol::Request& request);
  /// Gives the outcome `unavailable` if a shard that must agree to the draft's tag is out of reach.
  std::optional<Outcome> find_absent_holder(const Draft& draft);

 private:
  /// Returns the shards that are not yet at that version.
  std::vector<ShardId> await(const std::vector<ShardId>& shards, std::uint64_t version, Duration patience,
                             bool with_spares = false);
  /// Returns why not all of them hold.
  std::optional<std::string> hold(const Draft& draft, const protocol::Proposed& proposed, Duration patience);
  Outcome decide(const Draft& draft, std::uint64_t author);
  /// Until every clock has passed it, as the last proposal has told the time.
  Duration time_until(Time tag);

  const Plan& plan_;
  ShardId decider_;
  Leaders& leaders_;
  Duration patience_;
  std::vector<TypeFacts> claims_;
  history::Claim claim_;
  history::Edition offered_;
  Duration tag_zero_at_{};  // On the monotonic clock, at the latest.
};

}  // namespace tw::apply

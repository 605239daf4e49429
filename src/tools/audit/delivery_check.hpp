#pragma once

#include <array>
#include <map>
#include <vector>

#include "audit/scene.hpp"

namespace tw::audit {

/// P2, within a shard: each message reaches each of its connections, and is consumed at its tag, or is tardy
/// once, or still waits. A sink is given each one, unchanged and in order.
class DeliveryCheck {
 public:
  explicit DeliveryCheck(Scene& scene)
      : scene_(scene), inboxes_(scene.wiring.federates()), postponed_(scene.wiring.federates()) {}

  void restore(const history::Snapshot& snapshot);
  /// A snapshot that lacks a waiting message would lose it in a crash.
  void compare(const history::Snapshot& snapshot);

  void enqueue(const Receiver& to, const Delivery& message);
  /// It is tardy, and its verdict is still to come.
  void postpone(const Receiver& to, const Delivery& message);
  /// Returns whether a message was waiting for the verdict.
  bool tardy(const history::Tardy& verdict);
  /// When the first message for the step's tag arrived, even a reply; `forever` if there is none.
  [[nodiscard]] Time first_arrival(const history::Step& step, std::span<const Delivery> taken) const;
  /// Takes the messages at the step's tag, in source order. The view lasts until the next call.
  std::span<const Delivery> take(const history::Step& step);
  void on(const history::Effect& effect);
  /// Compares the effects since the last call with those that were owed.
  void settle_effects() {
    if (!owed_.empty() || !given_.empty()) compare_effects();
  }

  /// Drops those of a seat's messages that are no holder's. Tardy ones still need a verdict.
  void drop_if(std::uint32_t federate, const auto& passes_by) {
    for (const Heap& heap : std::exchange(inboxes_[federate], {})) {
      for (const Delivery& message : heap) {
        const Receiver& to = scene_.wiring.receiver(federate, message.input);
        if (!passes_by(to, to.delay.sent_at(message.tag))) enqueue(to, message);
      }
    }
  }
  /// The federate should have done everything through `tag`.
  void expect_done(std::uint32_t federate, Tag tag);
  /// The federate should have had all its tardy messages.
  void expect_verdicts(std::uint32_t federate);
  /// The federate's earliest message that is on time and waits, or null.
  [[nodiscard]] const Delivery* next(std::uint32_t federate) const;
  [[nodiscard]] std::size_t waiting(std::uint32_t federate) const {
    return inboxes_[federate][0].size() + inboxes_[federate][1].size() + postponed_[federate].size();
  }

 private:
  using Heap = std::vector<Delivery>;  // The earliest tag, and then the first source, on top.

  struct Effect {
    std::uint32_t federate = 0;
    std::uint32_t input = 0;
    bool tardy = false;
    Tag tag;
    std::uint64_t fingerprint = 0;
    friend bool operator==(const Effect&, const Effect&) = default;
  };

  void pop_before(std::uint32_t federate, Heap& heap, Tag tag);
  void compare_effects();

  Scene& scene_;
  std::vector<std::array<Heap, 2>> inboxes_;  // For each federate, one for each phase.
  /// For each federate, the fingerprints by input and tag.
  std::vector<std::map<std::pair<std::uint32_t, Tag>, std::uint64_t>> postponed_;
  std::vector<Delivery> taken_;
  std::vector<Effect> owed_;
  std::vector<Effect> given_;
};

}  // namespace tw::audit

#pragma once

#include <vector>

#include "audit/scene.hpp"

namespace tw::audit {

/// P4: a message is tardy exactly when a timeout had closed its tag, and never if it was seen before.
class TardyCheck {
 public:
  explicit TardyCheck(Scene& scene) : scene_(scene), inputs_(scene.wiring.inputs()) {}

  void restore(const history::Snapshot& snapshot);
  void on(const history::Timeout& timeout);
  /// The last step of a tenure closes all its inputs.
  void vacate(const history::Step& last);
  /// An overtaken message comes after later ones. LinkCheck shows that it is no duplicate.
  void on(const Receiver& to, Tag tag, bool tardy, bool overtaken);

  [[nodiscard]] bool closed(const Receiver& to, Tag tag) const { return tag < inputs_[to.id].closed_until; }

  /// Whether it goes on from the end of the input's last timeout.
  [[nodiscard]] bool continues(const Receiver& to, const history::Timeout& timeout) const {
    const Input& input = inputs_[to.id];
    return input.unheard_from <= timeout.from &&
           (input.guessed ? timeout.from <= input.closed_until : timeout.from == input.closed_until);
  }

 private:
  struct Input {
    Tag closed_until = earliest_tag;
    Tag unheard_from = earliest_tag;  // The tag after its last message.
    bool guessed = false;             // From a snapshot, so the last timeout may have ended earlier.
  };

  Scene& scene_;
  std::vector<Input> inputs_;
};

}  // namespace tw::audit

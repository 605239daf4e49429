#pragma once

#include <map>
#include <optional>
#include <vector>

#include "audit/scene.hpp"

namespace tw::audit {

/// P5, within one log: a channel's tags strictly ascend through every restart, so none has two contents, and
/// only a step of the channel's own writer emits on it. Copies are compared in committed.hpp.
class ContentCheck {
 public:
  explicit ContentCheck(Scene& scene);

  void on(const history::Step& step) { step_ = step; }
  void on(const history::Emit& emit);
  void on(const history::Arrive& arrive, bool overtaken);
  void on(const history::EndOfStream& end);
  /// A seat's federate ends its stream for one tenure only.
  void on(const history::Tenure& tenure) {
    if (tenure.is_on()) silent_from_[tenure.federate] = Tag::never();
  }
  /// Entries were skipped.
  void interrupt() { step_.reset(); }

  [[nodiscard]] std::optional<Tag> last_tag(Channel channel) const { return last_tags_[channel]; }

 private:
  void ascend(std::optional<Tag>& last, Channel channel, Tag tag);

  Scene& scene_;
  std::vector<std::optional<Tag>> last_tags_;
  std::map<Channel, std::optional<Tag>> last_overtaken_;  // Those ascend among themselves.
  std::vector<Tag> silent_from_;                          // For each federate.
  std::optional<history::Step> step_;
};

}  // namespace tw::audit

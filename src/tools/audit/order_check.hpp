#pragma once

#include <map>
#include <optional>
#include <vector>

#include "audit/scene.hpp"
#include "history/room.hpp"

namespace tw::audit {

/// P1: a federate's steps ascend, none comes before its time or leaves out an event, and nothing is processed
/// that had not arrived.
class OrderCheck {
 public:
  explicit OrderCheck(Scene& scene);

  void restore(const history::Checkpoint& checkpoint);
  void restore(const history::Snapshot& snapshot);

  /// `waiting` are the on-time messages at the step's tag. Returns whether a timer ticked there.
  bool on(const history::Step& step, std::span<const Delivery> waiting);
  void on_time(const Receiver& to, Tag tag);
  /// The stamps that follow are for another tardy message.
  void on_tardy() { open_stamp_.reset(); }
  void on(const history::Stamp& stamp);
  void on(const history::Skip& skip);
  void on(const history::EndOfStream& end);
  void on(const history::Tenure& tenure);
  /// After the last step of a tenure. Returns how many stamped actions it still had.
  std::size_t vacate(std::uint32_t federate);
  void on(const history::StopAt& stop) { stop_ = stop.tag; }
  void on(const history::Gap& gap);

  /// The federate should have done everything through `tag`.
  void expect_done(std::uint32_t federate, Tag tag);

  /// Whether a message for this tag can no longer be processed in order.
  [[nodiscard]] bool passed(const Receiver& to, Tag tag) const;
  /// Its open tag, or else its next tick or stamped action. The log does not show other actions.
  [[nodiscard]] Tag next_own_event(std::uint32_t federate) const;
  /// Whether its tardy handlers' actions may be at their limit, so that further messages wait.
  [[nodiscard]] bool may_be_full(std::uint32_t federate) const;
  [[nodiscard]] std::optional<Tag> stop() const { return stop_; }

 private:
  struct Progress {
    Tag floor = earliest_tag;  // The first tag that it may still start.
    std::optional<Tag> open;   // Between its two phases.
    Tag last = Tag::never();   // Of its tenure, until it has made that step.
    bool two_phases = false;
    std::vector<Time> next_ticks;
    std::map<Tag, history::ActionLoad> stamps;  // With all the actions of a snapshot, which may be stamps.
    history::ActionLoad at_end_of_stream;
  };

  [[nodiscard]] history::ActionLoad stamped_load(std::uint32_t federate) const;
  bool take_ticks(std::uint32_t federate, Tag tag);
  bool take_stamps(std::uint32_t federate, Tag tag);
  void finish_tag(const history::Step& step);
  [[nodiscard]] Time outside_gaps(Time tick, const TimerSpec& timer) const;

  Scene& scene_;
  std::optional<Tag> open_stamp_;
  std::vector<Progress> federates_;
  std::vector<history::Gap> gaps_;
  std::optional<Tag> stop_;
};

}  // namespace tw::audit

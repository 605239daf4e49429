#pragma once

#include <map>
#include <set>
#include <vector>

#include "audit/scene.hpp"
#include "model/pools.hpp"

namespace tw::audit {

/// Nothing happens outside a tenure, and none begins where silence may have been promised. A seat has one
/// holder at a tag, and a holder one seat of a pool. What a sign-off drops is on record.
class TenureCheck {
 public:
  explicit TenureCheck(Scene& scene);

  void restore(const history::Checkpoint& checkpoint) { ceiling_ = checkpoint.ceiling; }
  void restore(const history::Snapshot& snapshot);

  void on(const history::Ceiling& ceiling) { ceiling_ = ceiling.time; }
  void on(const history::Progress& progress) { members_[progress.federate].floor = progress.tag; }
  void on(const history::Tenure& tenure);
  void on(const history::Emit& emit, std::uint32_t writer);
  /// Returns whether that was the last step of a tenure.
  bool on(const history::Step& step);
  /// Compares the members of the seats that have changed hands. `known` has a flag for each federate.
  void end_entry(std::span<const std::uint8_t> known);

  /// Whether a message that was sent at that tag has a reader there or may get one, or is too late for a past
  /// one.
  [[nodiscard]] bool reaches(const Receiver& to, Tag sent) const {
    const Member& member = members_[to.federate];
    const Tag due = to.delay.apply(sent);
    // After a change a former spare has no seat, but keeps its first tag.
    const bool has_tenure = is_seated(to.federate) || member.tenure.first > Tag{};
    if (!has_tenure || due <= vacated_at(to)) return true;
    if (member.vacant) return sent > vacated_at(to) && due >= std::max(member.floor, Tag{ceiling_});
    const bool is_closed = member.tenure.is_epilogue && !is_from_seat_mate(to.federate, to.input);
    const Tag first = is_closed ? member.tenure.last.next() : member.tenure.first;
    if (sent < first && member.vacated_at >= Tag{} &&
        scene_.wiring.federate(to.federate).inputs[to.input].brings_answers())
      return false;
    return sent >= (is_closed ? vacated_at(to).next() : member.tenure.first_sent()) && due >= first;
  }
  /// One that has none must come before the next tenure.
  void pass_by(const Receiver& to, Tag sent);
  /// Before format 5 a vacant federate kept nothing, and its floor went past all that was sent to it.
  void raise_floor(const history::Snapshot& snapshot) {
    members_[snapshot.federate].floor = std::max(members_[snapshot.federate].floor, snapshot.floor);
  }
  void note_missed(const history::Snapshot& snapshot) {
    if (snapshot.missed) missed_[snapshot.federate] = snapshot.missed->count;
  }
  [[nodiscard]] std::uint64_t missed_by_spares() const;
  [[nodiscard]] bool is_vacant(std::uint32_t federate) const { return members_[federate].vacant; }
  /// These two say what a record must own up to.
  void drop_message(const Receiver& to, Tag due);
  void drop_actions(std::uint32_t federate, std::size_t at_least);
  void on(const history::Dropped& dropped);
  void settle_drops() {
    if (!drops_.empty()) compare_drops();
  }
  /// That message's handler has run.
  void on_handled(const history::Tardy& verdict);
  [[nodiscard]] bool is_seated(std::uint32_t federate) const { return pools_.seat_of(federate) != nullptr; }
  /// When it was signed off, if its last step is at that tag. Otherwise `forever`.
  [[nodiscard]] Time ends_at(std::uint32_t federate, Tag tag) const {
    return members_[federate].tenure.last == tag ? members_[federate].signed_off_at : forever;
  }
  /// See `long_silence`.
  [[nodiscard]] bool is_long_silent(const history::Timeout& timeout,
                                    std::span<const std::uint8_t> known) const;

 private:
  struct Member {
    history::Tenure tenure;
    Tag floor = earliest_tag;  // It is past all that it has done, promised or passed by.
    bool vacant = false;
    Time signed_off_at{};
    Tag vacated_at{Time{-1}};
  };
  struct Drops {
    std::uint64_t made = 0;
    std::uint64_t recorded = 0;
  };

  void compare_drops();

  [[nodiscard]] bool is_port(std::uint32_t federate) const {
    return scene_.wiring.kind(federate) == abi::Kind::ingress;
  }

  [[nodiscard]] bool is_from_seat_mate(std::uint32_t federate, std::uint32_t input) const {
    const Channel channel = scene_.wiring.federate(federate).inputs[input].channel;
    return pools_.is_seat_mate(scene_.wiring.route(channel).writer, federate);
  }

  /// An epilogue does not count for what comes from outside its seat.
  [[nodiscard]] Tag vacated_at(const Receiver& to) const {
    const Member& member = members_[to.federate];
    return member.tenure.is_epilogue && !is_from_seat_mate(to.federate, to.input) ? member.tenure.last_held()
                                                                                  : member.vacated_at;
  }

  Scene& scene_;
  Pools pools_;
  std::vector<Member> members_;
  std::set<std::uint32_t> changed_;                                 // In this entry.
  std::map<std::pair<std::uint32_t, std::uint32_t>, Drops> drops_;  // By federate and input.
  std::map<std::uint32_t, std::uint64_t> missed_;                   // By spare.
  Time ceiling_{};
};

}  // namespace tw::audit

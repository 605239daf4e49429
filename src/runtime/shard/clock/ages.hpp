#pragma once

// A message waits until its node's time reaches its tag. So that time alone makes it look young if its
// sender's time was ahead, or if the time has gone on from a log and left an outage out. Anchors show by how
// much: the *lead* of a tag is the setting in which it was made, less the node's present one.

#include "shard/clock/host_clock.hpp"
#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

struct Lag {
  Duration known{};
  bool may_be_more = false;
};

/// Logs a leader's anchors and those of its senders, and works out messages' ages from them.
class Ages {
 public:
  /// `logged` is when the leader before sealed its last entry.
  Ages(const LeaderParts& parts, skew::AnchorBook& anchors, HostClock& clock, Time logged);

  /// Call before the engine is run or given messages.
  void update();
  /// Adds the entry's anchor to a parcel's messages, unless it is the one that the receiver was last `told`.
  void tell(Index entry, std::optional<std::uint64_t>& told, history::Writer& messages) const;
  /// The link's next messages were made under that anchor.
  void hear(std::uint32_t link, const history::Anchor& anchor);

  /// How long after its tag the input's message is, at the local time `now`.
  [[nodiscard]] Lag lag_of(const InputSpec& input, Time tagged, Time now) const;
  /// For clients.
  [[nodiscard]] std::vector<protocol::EarlierLead> earlier_leads() const;

 private:
  /// The setting of the anchor that a source's last delivery had.
  struct Measured {
    std::uint64_t number = 0;
    std::uint64_t revision = 0;  // Of the boot clocks.
    std::optional<Duration> setting;
  };

  /// Returns an anchor for the present setting.
  history::Anchor review_clock();
  [[nodiscard]] bool says_more(const history::Anchor& anchor) const;
  /// Puts one of the shard's own in force. Its tags up to `through` go by the lead that `sample` has now.
  void succeed(history::Anchor anchor, Time through, Time sample);
  void log(const history::Anchor& anchor);
  /// What another shard needs of it, with this host added if that can be measured.
  [[nodiscard]] history::Anchor pass_on(const history::Anchor& anchor) const;
  [[nodiscard]] std::optional<Duration> setting_of(const history::Anchor& anchor) const;
  /// `forever` if it is not known.
  [[nodiscard]] Duration lead_of(const history::Anchor& anchor, std::optional<Duration> setting,
                                 Time tag) const;
  void forget_what_is_delivered();

  LeaderParts parts_;
  skew::AnchorBook& book_;
  HostClock& clock_;
  Duration grain_;          // A smaller lead counts as none.
  bool is_agreed_ = false;  // The present setting, as in an anchor.
  Time updated_at_;
  Time review_at_{Time::min()};
  Time forget_at_{Time::min()};
  // No message before these was still queued for a sink when that entry was open.
  std::vector<history::AnchorMark> dequeued_;
  Index dequeued_by_ = 0;
  mutable std::vector<Measured> measured_;  // By source.
};

}  // namespace tw::shard

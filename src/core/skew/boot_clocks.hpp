#pragma once

// A host's boot clock is never set, and outlives every process. So the boot clocks of this host and its peers
// can say how long ago an anchor's tags were made, whatever has happened to the wall clocks since.

#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>
#include <vector>

#include "history/clocks.hpp"

namespace tw::skew {

/// One boot of another node's host.
struct PeerBoot {
  history::BootId boot = 0;
  NodeId node = 0;
  // Its boot clock less ours.
  Duration least{};
  Duration most = forever;
  // Its wall clock and its time, less its boot clock.
  Duration wall{};
  Duration time{};
  Duration heard_at{};  // On our boot clock, as is every `now`.
};

/// A setting here is a time less our boot clock.
class BootClocks {
 public:
  explicit BootClocks(history::BootId own = 0) : own_(own) {}

  /// A boot is never forgotten: our own clock carries it on when that host has gone.
  void hear(const PeerBoot& peer);
  void hear(const BootClocks& other);

  [[nodiscard]] history::BootId own() const { return own_; }
  /// Changes with each thing that it hears.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }

  /// An anchor for that setting, with this host and a few in reach, by preference those of `copies`. It is
  /// `agreed` if at least half of their wall clocks are within `tolerance` of it.
  [[nodiscard]] history::Anchor anchor(Duration setting, std::span<const WorkerAddress> copies,
                                       Duration tolerance, Duration now) const;
  /// The least that the anchor's setting can have been. Nothing if none of its hosts is known.
  [[nodiscard]] std::optional<Duration> setting_of(const history::Anchor& anchor, Duration now) const;

 private:
  history::BootId own_;
  boost::container::flat_map<history::BootId, PeerBoot> peers_;
  std::uint64_t revision_ = 1;
};

}  // namespace tw::skew

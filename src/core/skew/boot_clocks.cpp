#include "skew/boot_clocks.hpp"

#include <algorithm>

#include "skew/node_clock.hpp"
#include "skew/peer_clock.hpp"

namespace tw::skew {
namespace {

constexpr std::ptrdiff_t peers_in_anchor = 3;

}  // namespace

void BootClocks::hear(const PeerBoot& peer) {
  const auto [known, is_new] = peers_.try_emplace(peer.boot, peer);
  if (!is_new && peer.heard_at < known->second.heard_at) return;
  known->second = peer;
  ++revision_;
}

void BootClocks::hear(const BootClocks& other) {
  for (const auto& [boot, peer] : other.peers_) hear(peer);
}

history::Anchor BootClocks::anchor(Duration setting, std::span<const WorkerAddress> copies,
                                   Duration tolerance, Duration now) const {
  std::vector<const PeerBoot*> in_reach;
  for (const auto& [boot, peer] : peers_) {
    if (peer.most != forever && peer.heard_at >= now - stale) in_reach.push_back(&peer);
  }
  const std::ptrdiff_t listed = std::min(std::ssize(in_reach), peers_in_anchor);
  std::ranges::partial_sort(in_reach, in_reach.begin() + listed, {}, [copies](const PeerBoot* peer) {
    return std::tuple{-std::ranges::count(copies, peer->node, &WorkerAddress::node), peer->node, peer->boot};
  });

  history::Anchor anchor{{{own_, setting}}};
  if (listed == 0) return anchor;
  std::ptrdiff_t agreeing = 0;
  std::vector<Duration> leads;
  for (const PeerBoot* peer : std::span{in_reach}.first(listed)) {
    const Duration drift = drift_in(now - peer->heard_at);
    const Duration least = setting - peer->most - drift;
    const Duration most = setting - peer->least + drift;
    anchor.hosts.push_back({peer->boot, least});
    leads.push_back(std::max(least - peer->time, Duration{}));
    agreeing += least - tolerance <= peer->wall && peer->wall <= most + tolerance ? 1 : 0;
  }
  anchor.agreed = 2 * agreeing >= listed;
  std::ranges::sort(leads);
  anchor.ahead_of_peers = leads[(leads.size() - 1) / 2];
  return anchor;
}

std::optional<Duration> BootClocks::setting_of(const history::Anchor& anchor, Duration now) const {
  std::optional<Duration> setting;
  for (const auto& [boot, least] : anchor.hosts) {
    if (boot == own_) {
      setting = std::max(setting, std::optional{least});
    } else if (const auto found = peers_.find(boot); found != peers_.end()) {
      const PeerBoot& peer = found->second;
      setting = std::max(setting, std::optional{least + peer.least - drift_in(now - peer.heard_at)});
    }
  }
  return setting;
}

}  // namespace tw::skew

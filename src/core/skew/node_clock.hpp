#pragma once

// A node's time is its host's wall clock plus a *correction*, which is nearly always zero. Tags cannot go
// back, so a time that simply followed the wall clock would stand still after each step back, and for as long
// as a clock had once been ahead.
//
// So the time runs on with the steady clock across a step. It then makes for the wall clock, as far as the
// peers' wall clocks bear that out: forwards at once, and backwards by running a little slow. Nor does it
// stay behind a log, or behind peers that are ahead for such a reason.
//
// All that is called a setting here is a clock less the steady clock.

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/inheriting_mutex.hpp"
#include "skew/boot_clocks.hpp"

namespace tw::skew {

/// A clock that is off by this much more than the declared skew is not just drifting: it is set wrong.
inline constexpr Duration far_off = std::chrono::seconds{5};
/// What a peer or the keeper said this long ago no longer counts.
inline constexpr Duration stale = std::chrono::seconds{3};

/// What a time that is ahead of its wall clock gives up meanwhile. It is too little for a fail-safe to
/// notice.
constexpr Duration slew_in(Duration time) { return std::max(time, Duration{}) / 200; }

/// Another node's clocks, against our steady clock.
struct Sighting {
  NodeId node = 0;
  history::Offset wall;  // Its setting.
  Duration correction{};
  Duration heard_at{};
};

struct PeerOffset {
  NodeId node = 0;
  history::Offset offset;
};

/// The peers that a node has no link to because of their clocks, or its own.
struct Dissent {
  std::vector<PeerOffset> peers;
  bool outvoted = false;  // They are most of its peers, and agree on the direction.
};

/// How a time stands among those of a node's peers.
struct Standing {
  /// How far it is certainly ahead of the middle one among it and theirs. It is zero within the declared
  /// skew.
  Duration lead{};
  std::size_t agreeing = 0;  // With that middle time, the node itself included.
};

/// All of a node's threads share one. It reads no clock: each `now` is from the steady one, and each `wall`
/// is the wall clock's setting.
class NodeClock {
 public:
  void declare(Duration max_skew, bool has_peers);
  /// Before any worker starts. While no peer is heard, a wall clock whose setting leaps far ahead is believed
  /// only if `bears_out` says so.
  void set_witness(std::function<bool(Duration wall)> bears_out) { bears_out_ = std::move(bears_out); }
  /// Before any worker starts. `ahead` is what the process adds to its host's wall clock, to pass its logs.
  void set_host(history::BootId boot, Duration ahead) {
    boot_ = boot;
    ahead_ = ahead;
  }
  /// Pools what a thread has heard of other hosts with what the others have, unless one is using the clock.
  void share(BootClocks& boots);
  void hear(std::span<const Sighting> sightings);
  /// A peer could not be talked to, because its wall clock is far from ours.
  void hear_of_far_clock(const Sighting& refused);
  /// Nothing if another thread is using the clock.
  [[nodiscard]] std::optional<Dissent> dissent(Duration now, Duration wall);
  /// Of a time with this `setting`. Refused peers count too.
  [[nodiscard]] Standing standing(Duration now, Duration setting);

  /// Call often, and as soon as the wall clock has stepped. `leads` says that the caller turns time into
  /// tags. Returns the correction. It never waits for another thread.
  Duration steer(Duration now, Duration wall, bool leads);
  /// A thread has begun or ceased to lead. In between it may be paused, and steer nothing.
  void count_leader(bool leads) { leaders_ += leads ? 1 : -1; }
  /// A shard that is to be led here has got as far as `logged`.
  void keep_up_with(Time logged, Duration now);
  /// Whether a shard may go on, `leap` after its log ends, having waited so long to hear.
  [[nodiscard]] bool is_trusted(Duration leap, Duration waited, Duration now);

  [[nodiscard]] bool has_peers() const { return has_peers_; }
  [[nodiscard]] bool leads() const { return leaders_ > 0; }
  [[nodiscard]] bool has_led_since(Duration time) const { return led_at_.load() >= time; }
  [[nodiscard]] bool has_started() const { return started_.load() != Duration::min(); }
  [[nodiscard]] history::BootId boot() const { return boot_; }
  [[nodiscard]] Duration ahead() const { return ahead_; }
  /// As of the last steering.
  [[nodiscard]] Duration correction() const { return correction_; }
  [[nodiscard]] Duration setting() const { return setting_; }
  /// The setting of most peers' times, if that is certainly past the declared skew ahead of ours.
  [[nodiscard]] Duration setting_ahead() const { return setting_ahead_; }
  /// When the process started, or last leapt to a log. A time that has been set back since was ahead then.
  [[nodiscard]] Time started() const {
    return started_.load() + std::min(setting_.load(), first_setting_.load());
  }

 private:
  void start(Duration now, Duration setting);
  void note_setting_back(const Sighting& before, const Sighting& after);
  void find_setting_ahead(Duration now);
  [[nodiscard]] std::vector<PeerOffset> still_refused(Duration now, Duration wall);
  [[nodiscard]] Duration goal(Duration wall);
  [[nodiscard]] Duration level_of_peers(Duration now);
  [[nodiscard]] Duration lead_to_follow(Duration goal, Duration now);
  [[nodiscard]] Duration next_setting(Duration now, Duration wall);

  std::function<bool(Duration wall)> bears_out_ = [](Duration) { return true; };
  history::BootId boot_ = 0;
  Duration ahead_{};
  std::atomic<Duration> setting_{};
  std::atomic<Duration> correction_{};
  std::atomic<Duration> started_{Duration::min()};
  std::atomic<Duration> first_setting_{};
  std::atomic<Duration> refused_at_{Duration::min()};
  std::atomic<bool> has_peers_ = false;
  std::atomic<Duration> led_at_{Duration::min()};
  std::atomic<int> leaders_ = 0;
  std::atomic<Duration> setting_ahead_{Duration::min()};

  InheritingMutex mutex_;  // For all that follows, and for changing the first four.
  Duration tolerance_ = std::chrono::milliseconds{1};
  Duration steered_at_{};
  std::map<NodeId, Sighting> peers_;
  std::map<NodeId, Sighting> refused_;
  BootClocks boots_;
  bool a_peer_leads_ = false;                     // Its time may be ahead of its wall clock.
  Duration awaits_peer_until_ = Duration::min();  // One whose clock was set back is coming down to our time.
  std::vector<Duration> votes_;
};

}  // namespace tw::skew

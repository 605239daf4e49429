#pragma once

#include "shard/recover/rebuilder.hpp"
#include "shard/worker/copy_context.hpp"

namespace tw::shard {

/// Whether a call into a module failed because an allocation did.
bool lacked_memory(std::string_view failure);

/// A replay that runs out of memory says more of this host than of the federate. So the copy leaves the lead
/// to others and tries again, before it takes over and quarantines that federate.
class MemoryWait {
 public:
  MemoryWait(const CopyContext& copy, Rebuilder& rebuilder) : copy_(copy), rebuilder_(rebuilder) {}

  /// Call once the replay has got through. It is abandoned if it lacked memory.
  void review_replay();
  /// The same for a copy that has been elected, which keeps the shard waiting only for a few seconds.
  void review_takeover();
  /// Another copy serves the shard, so nothing waits for this one.
  void on_served() { waiting_since_.reset(); }
  [[nodiscard]] bool is_resting() const;
  [[nodiscard]] bool is_reluctant() const;

 private:
  [[nodiscard]] const history::Quarantine* find_shortage() const;
  [[nodiscard]] bool has_dropped_within(Duration time) const;
  [[nodiscard]] bool has_given_up() const;

  const CopyContext& copy_;
  Rebuilder& rebuilder_;
  std::optional<Duration> dropped_at_;     // Until this copy takes over.
  std::optional<Duration> waiting_since_;  // The first such time since the shard was last served.
};

}  // namespace tw::shard

#pragma once

#include <optional>

#include "base/code_store.hpp"
#include "history/bookmarks.hpp"
#include "replication/consensus.hpp"
#include "shard/clock/host_clock.hpp"
#include "shard/envelope.hpp"
#include "shard/environment.hpp"
#include "shard/recover/side_thread.hpp"
#include "storage/log.hpp"

namespace tw::shard {

class Atlas;
class IncidentStore;

/// How often a copy looks at what changes slowly, such as its log's size. So no worker sleeps for longer.
inline constexpr Duration inspection_period = std::chrono::milliseconds{250};

struct ReplicaOptions {
  replication::Origin origin = replication::Origin::created;
  std::uint64_t seed = 0;  // Different at every start.
  /// Run no further than this tag, as if a stop had been agreed beforehand.
  std::optional<Tag> stop_at;
  /// After a stop, timers tick again from here. By default, from the moment the shard resumes.
  std::optional<Time> resume_at;
  /// With `resume_at`: the stop that the others made. A shard that was out of reach then takes the same gap.
  std::optional<Time> stopped_at;
  /// How often a busy shard snapshots its federates, which bounds what a recovery replays.
  Duration snapshot_interval = std::chrono::seconds{1};
  /// It outlives the worker. With none, incidents are kept only for the replay window.
  IncidentStore* incidents = nullptr;
  /// It outlives the worker. What a checker has yet to read is kept as if it were in the replay window.
  const history::Bookmarks* bookmarks = nullptr;
  /// It outlives the worker. With none, the log does not say which code ran, and the catalog stands in for
  /// any.
  CodeStore* codes = nullptr;
  LongWork long_work;
};

/// What one copy of a shard is given, whether or not it leads.
struct CopyContext {
  const ShardSpec& spec;  // Its lists of copies, and those of its links, follow the moves.
  WorkerAddress self;
  ReplicaOptions options;
  Atlas& atlas;
  storage::Log& log;
  HostClock& clock;
  Network& network;
  Observer& observer;

  [[nodiscard]] Duration monotonic() const { return clock.source().monotonic(); }
  void warn(const std::string& text) const { observer.warn(spec, text); }
  /// To another copy of the shard.
  template <class Message>
  void send(WorkerAddress to, Envelope::Kind kind, const Message& message) const {
    network.send(to, to_other_copy(kind, spec.id, message), nullptr);
  }
};

}  // namespace tw::shard

#pragma once

// What a worker needs from the world. A node supplies sockets, and the simulator fakes.

#include <boost/pfr/core.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "history/notes.hpp"
#include "model/shard_spec.hpp"
#include "order/bar_date.hpp"
#include "protocol/standing.hpp"
#include "shard/serve/totals.hpp"
#include "skew/clock_watch.hpp"

namespace tw::shard {

/// A client connection. Ids are not reused.
using ClientId = std::uint64_t;

/// No frame between workers is larger.
inline constexpr std::size_t max_peer_frame_bytes = std::size_t{256} << 20U;

/// A frame that tells a worker on another node that this one is alive.
struct Sign {
  WorkerAddress to;
  Bytes frame;
  Duration repeat_for{};
};

/// Half of the shortest heartbeat.
inline constexpr Duration between_signs = std::chrono::milliseconds{5};

/// No call blocks, and none calls back into the worker.
class Network {
 public:
  virtual ~Network() = default;
  /// Sends `head` followed by `body`, which may be null, as one frame. It may be lost, doubled or reordered.
  /// The address may be on this node, or this very worker.
  virtual void send(WorkerAddress to, ByteView head, const SharedBytes& body) = 0;
  /// Frames to a client arrive in order, or the connection closes.
  virtual void send(ClientId to, ByteView frame) = 0;
  /// Bytes given to `send` that the client has not taken yet.
  [[nodiscard]] virtual std::size_t unsent(ClientId to) const = 0;

  /// Other frames leave when the worker's turn ends. These leave at once.
  virtual void send_signs(const std::vector<Sign>& /*signs*/) {}
  /// Sends each again and again while the worker's thread is at other work, until its time is up or
  /// `stop_repeating` is called, which must be in the same turn.
  virtual void repeat_signs(const std::vector<Sign>& /*signs*/) {}
  virtual void stop_repeating() {}
};

/// Running totals for one copy since its process started.
struct Counters {
  std::uint64_t data_bytes = 0;      // Messages sent to other shards, with their framing.
  std::uint64_t progress_bytes = 0;  // Frontiers, loop reports, acknowledgements and other link control.
  std::uint64_t copy_bytes = 0;      // Sent to the shard's other copies.
  std::uint64_t logged_bytes = 0;
  std::uint64_t batches = 0;

  Counters& operator+=(const Counters& more) {
    boost::pfr::for_each_field(
        more, [this](std::uint64_t count, auto field) { boost::pfr::get<field>(*this) += count; });
    return *this;
  }
};

/// Hears what happens, on the worker's thread. Calls must be quick.
class Observer {
 public:
  virtual ~Observer() = default;
  /// Now, on the clock that times releases.
  [[nodiscard]] virtual Time release_time() { return {}; }
  /// A federate with a budget has had its work for `tag` committed, and released `at` that time. For a sink
  /// that is when the callback that succeeded began. What an earlier leader let out in its last moment may be
  /// reported again, and the totals are then as they were before it.
  virtual void released(const ShardSpec& /*shard*/, std::uint32_t /*federate*/, Tag /*tag*/, Time /*at*/,
                        Totals& /*totals*/) {}
  /// These three records have been let out. They are reported as often as `released`.
  virtual void timed_out(const ShardSpec& /*shard*/, const history::Timeout& /*timeout*/,
                         Totals& /*totals*/) {}
  virtual void tardy(const ShardSpec& /*shard*/, const history::Tardy& /*tardy*/, Totals& /*totals*/) {}
  virtual void overran(const ShardSpec& /*shard*/, const history::Overrun& /*overrun*/, Totals& /*totals*/) {}
  /// A leader was asked for its full status. These are all its federates that are behind.
  virtual void reviewed(const ShardSpec& /*shard*/, Time /*now*/, std::span<const protocol::Owing> /*behind*/,
                        Totals& /*totals*/) {}
  /// It follows `reviewed`, with each federate's count since this leader took over.
  virtual void decided(const ShardSpec& /*shard*/, Time /*now*/,
                       std::span<const protocol::Decisions> /*so_far*/) {}
  /// These totals are committed, so no later leader has less. A new leader first tells of all.
  virtual void counted(const ShardSpec& /*shard*/, std::span<const history::Total> /*totals*/) {}
  /// This copy began to serve as leader, or ceased to.
  virtual void serving(const ShardSpec& /*shard*/, bool /*serving*/) {}
  virtual void settings_changed(const ShardSpec& /*shard*/, const history::SharedSettings& /*settings*/) {}
  /// It is told of the first version that this copy knows to be committed, even the plan's, and of later
  /// ones.
  virtual void black_box_set(std::uint64_t /*version*/, const BlackBoxSpec& /*box*/) {}
  /// A federate's request to stop the federation was committed.
  virtual void stop_requested(const ShardSpec& /*shard*/, std::uint32_t /*federate*/) {}
  /// The node is to see the stop of that number through, since nobody else may.
  virtual void stop_unattended(const ShardSpec& /*shard*/, Tag /*stop*/, std::uint64_t /*number*/) {}
  virtual void quarantined(const ShardSpec& /*shard*/, const history::Quarantine& /*quarantine*/) {}
  /// The date to give Worker::bar again if the process restarts itself.
  virtual void bar_dated(const ShardSpec& /*shard*/, std::uint32_t /*federate*/, order::BarDate /*date*/) {}
  /// A release has lifted what Worker::bar laid on a federate.
  virtual void unbarred(const ShardSpec& /*shard*/, std::uint32_t /*federate*/) {}
  /// Something an operator should know, such as a malformed frame or a full quota.
  virtual void warn(const ShardSpec& /*shard*/, const std::string& /*text*/) {}
  /// This copy leads, and has given the place of another to a different node.
  virtual void moved(const ShardSpec& /*shard*/, const history::Move& /*move*/) {}
  /// This copy leads the shard that keeps the list, and that is committed.
  virtual void nodes_decided(const NodeList& /*list*/) {}
  /// The same for the names that code has added to the plan's. A new leader tells of all.
  virtual void names_decided(const std::vector<TypeFacts>& /*claims*/) {}
  virtual void clock_alarm(const skew::Alarm& /*alarm*/) {}
  /// The worker has begun to stand aside because its host's clock is far off, or has ceased to.
  virtual void clock_far_off(bool /*far_off*/) {}
  /// This copy has stopped for good rather than give a wrong answer.
  virtual void halted(const ShardSpec& /*shard*/, const std::string& /*reason*/) {}
  /// It has halted because another process has taken its place, which may have started before this one.
  virtual void superseded(const ShardSpec& /*shard*/, bool /*by_earlier*/) {}
};

}  // namespace tw::shard

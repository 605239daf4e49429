#pragma once

#include "client/connection.hpp"

namespace tw::web {

/// Asks every node for a reading once a round, over connections that it keeps. The questions are spread over
/// the round, which is longer in a large cluster, so that their packets never crowd out a node's work.
class Poller {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// Such a node is not asked.
    [[nodiscard]] virtual bool is_gone(NodeId node) const = 0;
    virtual protocol::GetReading question_for(NodeId node) = 0;
    /// Returns whether to ask that node again soon.
    virtual bool on_reading(NodeId node, protocol::Reading reading) = 0;
    virtual void on_failure(NodeId node, const std::string& cause) = 0;
    virtual void on_round() = 0;
  };

  /// Use it on the thread of `io`.
  Poller(boost::asio::io_context& io, client::Topology topology, Listener& listener);

  [[nodiscard]] Duration round() const { return ticks_per_round_ * tick; }
  /// When this thread last stood still for so long that a node would have been given up on meanwhile.
  [[nodiscard]] client::Instant awake_since() const;

 private:
  static constexpr Duration tick = std::chrono::milliseconds{50};

  struct Line {
    std::unique_ptr<client::Connection> connection;
    // In ticks and not by the clock, so that a node is not blamed while this thread is busy.
    std::optional<std::size_t> asked_at;
  };

  void on_tick();
  void ask(NodeId node);
  void on_frame(NodeId node, ByteView frame);
  void fail(NodeId node, const std::string& cause);

  boost::asio::io_context& io_;
  client::Topology topology_;
  Listener& listener_;
  std::vector<Line> lines_;
  std::vector<NodeId> with_more_;
  std::size_t ticks_per_round_;
  std::size_t ticks_ = 0;
  client::Instant ticked_at_ = client::steady_now();
  client::Instant awake_since_ = ticked_at_;
  client::Alarm alarm_{io_, [this] { on_tick(); }};
};

}  // namespace tw::web

#pragma once

#include <vector>

#include "client/alarm.hpp"
#include "client/connection.hpp"
#include "client/federation_clock.hpp"

namespace tw::client {

/// Asks the nodes for the time, a few at once, when the first that answered had no confirmed one or disagreed
/// with this host. Either clock may be the wrong one, or both.
class ClockPoll {
 public:
  struct Handlers {
    /// It gets the first confirmed time, if the host agrees with that. Otherwise it gets the middle one of a
    /// round, which lasts until all have answered or `patience` is over. The host breaks a tie.
    std::function<void(const ClockSample&)> done;
    /// A round has brought no confirmed time, so there will be another.
    std::function<void()> in_vain;
  };

  /// `confirmed` is the time of the node `first`.
  ClockPoll(boost::asio::io_context& io, const Topology& topology, NodeId first,
            const std::optional<ClockSample>& confirmed, Duration patience, Handlers handlers);

 private:
  void begin_round();
  void hear(std::size_t call, Duration asked);
  void hang_up(std::size_t call);
  void end_round();

  boost::asio::io_context& io_;
  const Topology& topology_;
  Duration patience_;
  Handlers handlers_;
  NodeId last_called_;
  Duration rest_{};
  std::vector<ClockSample> confirmed_;
  std::vector<std::unique_ptr<Connection>> calls_;
  Alarm round_begins_;
  Alarm round_ends_;
};

/// Whether this host's clock is right by that sample.
bool agrees_with_host(const ClockSample& sample, Duration origin);

}  // namespace tw::client

#pragma once

#include <vector>

#include "client/alarm.hpp"
#include "client/connection.hpp"
#include "client/federation_clock.hpp"

namespace tw::client {

/// Asks a few more nodes for the time, when the first that answered disagrees with this host. Either clock
/// may be the wrong one.
class ClockPoll {
 public:
  /// `done` gets the middle sample, once all have answered or `patience` is over. The host breaks a tie.
  ClockPoll(boost::asio::io_context& io, const Topology& topology, NodeId first, const ClockSample& sample,
            Duration patience, std::function<void(const ClockSample&)> done);

 private:
  void hang_up(std::size_t call);
  void finish();

  Duration origin_;
  std::function<void(const ClockSample&)> done_;
  std::vector<ClockSample> samples_;
  std::vector<std::unique_ptr<Connection>> calls_;
  Alarm alarm_;
};

}  // namespace tw::client

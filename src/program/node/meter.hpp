#pragma once

#include "gather/usage.hpp"
#include "net/station.hpp"
#include "protocol/directory.hpp"
#include "shard/worker/environment.hpp"

namespace tw::node {

/// Zero if the process is gone. Not from getrusage, whose figure starts at the parent's own.
std::uint64_t peak_rss_bytes(pid_t process);

/// Notes, about once a second, what this process has used. For the main thread.
class Meter {
 public:
  /// `began` is the wall time at which the process did.
  Meter(const std::filesystem::path& folder, const net::Station& station, Duration began);

  void ready() { reading_.ready_after = now() - reading_.process_began; }
  void stopped(const protocol::StopOutcome& outcome);
  /// Cheap while no reading is due.
  void tick(const shard::Counters& counters);

 private:
  [[nodiscard]] Time now() const;
  void read();

  gather::UsageWriter writer_;
  Duration origin_;
  std::string interface_;
  gather::Reading reading_;
};

}  // namespace tw::node

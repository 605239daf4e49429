#pragma once

#include <mosquitto.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "tagwarden/time.hpp"

namespace tw::mqtt {

/// Keeps a connection alive while its thread waits for the federation. The library's own pings would queue
/// behind the acknowledgements that must not leave yet, and a broker that hangs up sends everything again.
class Pinger {
 public:
  Pinger(mosquitto* client, Duration period);

  /// It pings only during `work`, which does not use the connection. No packet may be half written.
  template <class Work>
  void during(Work work) {
    const auto end = [](Pinger* self) { self->allow(false); };
    allow(true);
    const std::unique_ptr<Pinger, decltype(end)> guard(this, end);
    work();
  }

 private:
  void allow(bool allowed);
  void ping() const;

  mosquitto* client_;
  std::mutex mutex_;
  bool allowed_ = false;
  std::jthread thread_;
};

}  // namespace tw::mqtt

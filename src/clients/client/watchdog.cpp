#include "client/device_stops.hpp"

namespace tw {

Watchdog::Watchdog(const std::vector<WatchedDevice>& devices, std::function<void(std::size_t)> fail_safe,
                   std::function<void()> on_start)
    : stops_(client::DeviceStops::make(devices, fail_safe != nullptr)),
      lookout_(
          stops_->schedules(),
          [this, fail_safe = std::move(fail_safe)](std::size_t device) {
            stops_->stop(device, [&] {
              if (fail_safe) fail_safe(device);
            });
          },
          std::move(on_start)) {
  lookout_.fail_while([this](std::size_t device) { return stops_->fails(device); });
}

Watchdog::Watchdog(const WatchedDevice& device, const std::function<void()>& fail_safe)
    : Watchdog(std::vector{device}, fail_safe ? [fail_safe](std::size_t /*device*/) { fail_safe(); }
                                              : std::function<void(std::size_t)>{}) {}

Watchdog::~Watchdog() {
  if (!stops_->home.is_this_one()) return;
  stops_->begin_to_close();
  lookout_.stop_all({});
}

}  // namespace tw

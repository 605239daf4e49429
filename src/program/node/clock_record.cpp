#include "node/clock_record.hpp"

#include <sys/timex.h>

#include "folder/packed_file.hpp"
#include "node/logging.hpp"
#include "os/boot.hpp"
#include "os/rest.hpp"
#include "os/system_clock.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_looks = 1s;
/// The setting is stored again once it has moved by this much.
constexpr Duration record_grain = 1s;

bool is_synchronised() {
  timex query{};
  const int state = ::adjtimex(&query);
  return state >= 0 && state != TIME_ERROR;
}

}  // namespace

ClockRecord::ClockRecord(const std::filesystem::path& folder, skew::NodeClock& clock, Duration origin)
    : file_(folder / "clock"), clock_(clock), origin_(origin), boot_(os::kernels_boot_id()) {
  if (exists(file_)) {
    try {
      last_ = folder::load<LastClock>(file_, 0);
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
      last_ = LastClock{"unknown"};
    }
  }
  clock.set_witness(std::bind_front(&ClockRecord::bears_out, this));
  keeper_ = std::jthread{[this](const std::stop_token& stop) {
    for (bool goes_on = true; goes_on; note_setting()) goes_on = os::rest(between_looks, stop);
  }};
}

// Unlike the steady clock, this one counts the time for which the host was suspended.
Duration ClockRecord::booted_at(Duration setting) const {
  const Duration steady = os::read_clock(CLOCK_MONOTONIC);
  return origin_ + setting + steady - os::read_clock(CLOCK_BOOTTIME);
}

bool ClockRecord::bears_out(Duration setting) {
  const Duration claimed = booted_at(setting) - skew::far_off;
  if (is_synchronised() && claimed <= os::wall_time() - os::read_clock(CLOCK_BOOTTIME)) return true;
  const std::scoped_lock lock{mutex_};
  if (!last_ || (last_->boot == boot_ && claimed <= last_->booted_at)) return true;
  if (!std::exchange(warned_, true)) {
    spdlog::warn(
        "this host's clock is not synchronised, and {} since this node last led. It is not believed until a "
        "peer bears it out. If it is right, have it synchronised, or delete {} and start the node again",
        last_->boot == boot_ ? "has been set ahead" : "the host has booted", file_.string());
  }
  return false;
}

void ClockRecord::note_setting() {
  const Duration steady = os::read_clock(CLOCK_MONOTONIC);
  if (!clock_.has_led_since(steady - 2 * between_looks)) return;
  const LastClock now{boot_, booted_at(clock_.setting())};
  {
    const std::scoped_lock lock{mutex_};
    if (last_ && last_->boot == boot_ && std::chrono::abs(now.booted_at - last_->booted_at) < record_grain)
      return;
    last_ = now;
  }
  try {
    folder::store(file_, now, 0);
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());  // The next start goes by the record before.
  }
}

}  // namespace tw::node

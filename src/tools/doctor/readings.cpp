#include "doctor/readings.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/socket.h>
#include <sys/timex.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/ip/udp.hpp>
#include <future>
#include <random>
#include <thread>

#include "base/error.hpp"
#include "base/units.hpp"
#include "os/priority.hpp"

namespace tw::doctor {
namespace {

using namespace std::chrono_literals;
using Steady = std::chrono::steady_clock;
namespace fs = std::filesystem;

constexpr std::size_t file_bytes = 32U << 20U;
constexpr std::size_t batch_bytes = 16U << 10U;

Spread spread_of(std::vector<Duration> samples) {
  std::ranges::sort(samples);
  const auto at = [&](std::size_t per_mille) { return samples[(samples.size() - 1) * per_mille / 1000]; };
  return {at(500), at(990), at(999), samples.back()};
}

/// It has no name, so nothing is left behind however the program ends.
class ScratchFile {
 public:
  explicit ScratchFile(fs::path folder) : folder_(std::move(folder)) {
    std::string name = folder_ / "tagwarden-doctor-XXXXXX";
    descriptor_ = ::mkstemp(name.data());
    if (descriptor_ < 0) fail();
    ::unlink(name.c_str());
    // Random, so that a disk which compresses does not flatter itself.
    std::ranges::generate(noise_, std::mt19937_64{std::random_device{}()});
  }
  ~ScratchFile() { ::close(descriptor_); }
  ScratchFile(const ScratchFile&) = delete;
  ScratchFile& operator=(const ScratchFile&) = delete;

  Duration write_and_sync(std::size_t offset, std::size_t size) {
    const Steady::time_point began = Steady::now();
    errno = ENOSPC;  // A short write sets none.
    if (::pwrite(descriptor_, noise_.data() + offset / 8, size, static_cast<off_t>(offset)) !=
            static_cast<ssize_t>(size) ||
        ::fdatasync(descriptor_) != 0) {
      fail();
    }
    return Steady::now() - began;
  }

 private:
  [[noreturn]] void fail() const {
    throw Error("cannot write in {}: {}", folder_.string(), std::generic_category().message(errno));
  }

  fs::path folder_;
  int descriptor_ = -1;
  std::vector<std::uint64_t> noise_ = std::vector<std::uint64_t>(file_bytes / 8);
};

/// A log's segments are written ahead, so a commit too overwrites blocks that exist.
Spread time_syncs(ScratchFile& file, Steady::time_point until) {
  os::set_priority(os::Priority::sync);
  std::vector<Duration> samples;
  do {
    samples.push_back(file.write_and_sync(samples.size() * batch_bytes % file_bytes, batch_bytes));
    std::this_thread::sleep_for(1ms);
  } while (Steady::now() < until);
  return spread_of(std::move(samples));
}

/// Ticks keep to their grid, so a long stall counts once for each tick that it delays.
Spread time_wakes(Steady::time_point until) {
  std::vector<Duration> samples;
  Steady::time_point due = Steady::now();
  do {
    std::this_thread::sleep_until(due += 1ms);
    samples.push_back(Steady::now() - due);
  } while (due < until);
  return spread_of(std::move(samples));
}

std::optional<Duration> clock_error() {
  timex state{};
  const int verdict = ::ntp_adjtime(&state);
  if (verdict < 0 || verdict == TIME_ERROR) return std::nullopt;
  return std::chrono::microseconds{state.esterror};
}

/// What a socket gets when it asks for more than any limit.
std::uint64_t socket_buffer_bytes() {
  using Udp = boost::asio::ip::udp;
  boost::asio::io_context io;
  Udp::socket socket{io, Udp::v4()};
  Udp::socket::receive_buffer_size in{1 << 29};
  Udp::socket::send_buffer_size out{1 << 29};
  socket.set_option(in);
  socket.set_option(out);
  socket.get_option(in);
  socket.get_option(out);
  return static_cast<std::uint64_t>(std::min(in.value(), out.value()));
}

}  // namespace

Readings measure(const fs::path& folder, Duration length) {
  fs::path existing = fs::absolute(folder);
  while (!fs::exists(existing)) existing = existing.parent_path();
  struct statfs system {};
  Readings readings{.clock_error = clock_error(),
                    .free_bytes = fs::space(existing).available,
                    .disk_is_memory = ::statfs(existing.c_str(), &system) == 0 &&
                                      (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC),
                    .socket_buffer_bytes = socket_buffer_bytes()};

  ScratchFile file{existing};
  readings.disk_bytes_per_second = file_bytes / in_seconds(file.write_and_sync(0, file_bytes));

  // Both at once, as in a node: a disk's interrupts can delay timers.
  const Steady::time_point until = Steady::now() + length;
  auto syncs = std::async(std::launch::async, [&] { return time_syncs(file, until); });
  auto wakes = std::async(std::launch::async, [&] {
    readings.realtime = os::set_priority(os::Priority::sync) && os::set_priority(os::Priority::worker);
    return time_wakes(until);
  });
  readings.sync = syncs.get();
  readings.wake = wakes.get();
  return readings;
}

}  // namespace tw::doctor

#include "node/meter.hpp"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <boost/asio/ip/tcp.hpp>

#include "os/system_clock.hpp"

namespace tw::node {
namespace {

namespace fs = std::filesystem;
using boost::asio::ip::tcp;

/// Empty if none has it, as behind a gateway that translates addresses.
std::string interface_with(const std::string& host) {
  boost::asio::io_context io;
  boost::system::error_code unresolved;
  const auto addresses = tcp::resolver{io}.resolve(host, "0", unresolved);
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner{first, ::freeifaddrs};
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    for (const auto& address : addresses) {
      const tcp::endpoint wanted = address.endpoint();
      if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == wanted.protocol().family() &&
          std::memcmp(entry->ifa_addr, wanted.data(), wanted.size()) == 0)
        return entry->ifa_name;
    }
  }
  return {};
}

std::uint64_t both_ways(const std::string& interface, const std::string& what) {
  std::uint64_t total = 0;
  for (const std::string way : {"rx_", "tx_"}) {
    std::uint64_t count = 0;
    std::ifstream{fs::path{"/sys/class/net"} / interface / "statistics" / (way + what)} >> count;
    total += count;
  }
  return total;
}

std::uint64_t open_sockets() {
  std::error_code closed;
  return static_cast<std::uint64_t>(std::ranges::count_if(
      fs::directory_iterator{"/proc/self/fd"}, [&](const auto& entry) { return entry.is_socket(closed); }));
}

}  // namespace

std::uint64_t peak_rss_bytes(pid_t process) {
  std::ifstream status{fs::path{"/proc"} / std::to_string(process) / "status"};
  std::string word;
  while (status >> word && word != "VmHWM:") continue;
  std::uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes << 10U;
}

Meter::Meter(const fs::path& folder, const net::Station& station, Duration began)
    : writer_(folder),
      origin_(station.origin),
      interface_(interface_with(station.spec_of(station.node).host)),
      reading_{.process_began = began - origin_} {
  read();
}

Time Meter::now() const { return os::wall_time() - origin_; }

void Meter::stopped(const protocol::StopOutcome& outcome) {
  reading_.stopped = outcome.tag.time;
  reading_.stop_completed = outcome.complete();
  read();
}

void Meter::tick(const shard::Counters& counters) {
  gather::Consumption& used = reading_.used;
  used.commits = counters.batches;
  used.data_bytes = counters.data_bytes;
  used.progress_bytes = counters.progress_bytes;
  used.copy_bytes = counters.copy_bytes;
  using std::chrono::seconds;
  if (std::chrono::floor<seconds>(now()) != std::chrono::floor<seconds>(reading_.time)) read();
}

void Meter::read() {
  reading_.time = now();
  reading_.peak_rss_bytes = peak_rss_bytes(::getpid());
  reading_.sockets = open_sockets();
  reading_.used.cpu_ns = static_cast<std::uint64_t>(os::read_clock(CLOCK_PROCESS_CPUTIME_ID).count());
  reading_.used.packets = both_ways(interface_, "packets");
  reading_.used.wire_bytes = both_ways(interface_, "bytes");
  writer_.add(reading_);
}

}  // namespace tw::node

#include "gather/usage.hpp"

#include "base/error.hpp"
#include "base/units.hpp"
#include "folder/packed_file.hpp"
#include "storage/sealed.hpp"

namespace tw::gather {
namespace {

namespace fs = std::filesystem;

fs::path usage_file(const fs::path& node_folder) { return node_folder / "usage"; }

std::size_t reading_bytes() { return storage::seal(to_bytes(Reading{})).size(); }

/// Throws Error if the first reading is of another version.
void check_version(const fs::path& path) {
  constexpr std::size_t more_than_a_reading = 4096;
  Bytes front(more_than_a_reading);
  std::ifstream{path}.read(reinterpret_cast<char*>(front.data()), std::ssize(front));
  storage::unseal<Reading>(front, 0, path.string());
}

void add_growth(Consumption& total, const Consumption& before, const Consumption& after) {
  boost::pfr::for_each_field(after, [&](std::uint64_t count, auto field) {
    boost::pfr::get<field>(total) += count - std::min(count, boost::pfr::get<field>(before));
  });
}

}  // namespace

UsageWriter::UsageWriter(const fs::path& node_folder) : file_(usage_file(node_folder), std::ios::app) {
  const fs::path path = usage_file(node_folder);
  if (!file_) throw Error("cannot write {}", path.string());
  check_version(path);
  fs::resize_file(path, fs::file_size(path) / reading_bytes() * reading_bytes());  // Drops a torn tail.
}

void UsageWriter::add(const Reading& reading) {
  const Bytes bytes = storage::seal(to_bytes(reading));
  file_.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes)).flush();
}

std::vector<Reading> read_usage(const fs::path& node_folder) {
  std::vector<Reading> readings;
  const fs::path path = usage_file(node_folder);
  if (!fs::exists(path)) return readings;
  const Bytes content = folder::read_file(path);
  const std::size_t size = reading_bytes();
  // The file is never synced, so a power loss can leave a hole before the readings of the next process.
  for (std::size_t offset = 0; offset < content.size(); offset += size) {
    if (const auto reading = storage::unseal<Reading>(ByteView{content}.subspan(offset), 0, path.string()))
      readings.push_back(*reading);
  }
  return readings;
}

Usage usage_within(const std::vector<Reading>& readings, report::Span span) {
  Usage usage;
  for (std::size_t next = 1; next < readings.size(); ++next) {
    const Reading& before = readings[next - 1];
    const Reading& after = readings[next];
    if (before.process_began != after.process_began || after.time <= before.time) continue;
    if (!span.contains(before.time) || !span.contains(after.time)) continue;
    usage.covered += after.time - before.time;
    const std::uint64_t packets_before = usage.used.packets;
    add_growth(usage.used, before.used, after.used);
    const auto packets = static_cast<double>(usage.used.packets - packets_before);
    usage.peak_packets_per_second =
        std::max(usage.peak_packets_per_second, packets / in_seconds(after.time - before.time));
    usage.peak_rss_bytes = std::max(usage.peak_rss_bytes, after.peak_rss_bytes);
    usage.peak_sockets = std::max(usage.peak_sockets, after.sockets);
    if (after.ready_after != forever) usage.ready_after = std::max(usage.ready_after, after.ready_after);
  }
  return usage;
}

nlohmann::ordered_json to_json(const Usage& usage) {
  return {{"cores", usage.cores()},
          {"peak_rss_mib", static_cast<double>(usage.peak_rss_bytes) / (1U << 20U)},
          {"ready_seconds", in_seconds(usage.ready_after)},
          {"sockets", usage.peak_sockets},
          {"commits_per_second", usage.rate(usage.used.commits)},
          {"packets_per_second", usage.rate(usage.used.packets)},
          {"peak_packets_per_second", usage.peak_packets_per_second},
          {"wire_bytes_per_second", usage.rate(usage.used.wire_bytes)}};
}

}  // namespace tw::gather

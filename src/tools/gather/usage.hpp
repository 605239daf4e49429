#pragma once

// What a node measures of itself, in its folder, so that a run on many hosts needs no supervisor.

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "base/units.hpp"
#include "report/spans.hpp"

namespace tw::gather {

inline std::filesystem::path releases_in(const std::filesystem::path& node_folder) {
  return node_folder / "releases";
}

/// Each counts from the start of the process.
struct Consumption {
  std::uint64_t cpu_ns = 0;
  std::uint64_t packets = 0;  // In and out, on the interface that has the node's address.
  std::uint64_t wire_bytes = 0;
  std::uint64_t commits = 0;  // Of the shards that it leads.
  std::uint64_t data_bytes = 0;
  std::uint64_t progress_bytes = 0;
  std::uint64_t copy_bytes = 0;
};

struct Reading {
  Time time{};
  Time process_began{};
  Duration ready_after = forever;
  std::uint64_t peak_rss_bytes = 0;
  std::uint64_t sockets = 0;
  Consumption used;
  Time stopped = forever;  // Set once the node has been told that the federation stopped or is suspended.
  bool stop_completed = false;
};

/// Adds to the readings of earlier processes. It never syncs, and loses them silently on a full disk.
class UsageWriter {
 public:
  explicit UsageWriter(const std::filesystem::path& node_folder);
  void add(const Reading& reading);

 private:
  std::ofstream file_;
};

/// Oldest first. None if the node ran without `--measure`.
std::vector<Reading> read_usage(const std::filesystem::path& node_folder);

/// One node's figures over a stretch of time.
struct Usage {
  Duration covered{};
  Consumption used;
  double peak_packets_per_second = 0;  // Between two readings.
  std::uint64_t peak_rss_bytes = 0;
  std::uint64_t peak_sockets = 0;
  Duration ready_after{};  // The longest.

  [[nodiscard]] double rate(std::uint64_t count) const {
    return covered > Duration{} ? static_cast<double>(count) / in_seconds(covered) : 0;
  }
  [[nodiscard]] double cores() const { return rate(used.cpu_ns) / std::nano::den; }
};

Usage usage_within(const std::vector<Reading>& readings, report::Span span);
nlohmann::ordered_json to_json(const Usage& usage);

}  // namespace tw::gather

// Measures the log on a real disk: commit latency and CPU under a steady load, then opening and reading.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <deque>
#include <mutex>
#include <random>
#include <thread>

#include "base/scratch_directory.hpp"
#include "storage/log_reader.hpp"
#include "storage/open_log.hpp"

namespace tw::storage {
namespace {

using Clock = std::chrono::steady_clock;

struct Load {
  std::string directory = ".";
  std::size_t logs = 1;
  std::uint64_t commits_per_second = 1000;
  std::size_t entry_bytes = 120'000;
  std::uint64_t seconds = 10;
  std::uint64_t warm_up_seconds = 0;
  Index keep_entries = 0;
  bool thin = false;
  bool read_behind = false;
};

double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

double cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto seconds = [](timeval time) {
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  };
  return seconds(usage.ru_utime) + seconds(usage.ru_stime);
}

/// One log, and when each of its entries was appended and synced.
class Writer {
 public:
  Writer(const std::filesystem::path& path, const Load& load)
      : load_(load), log_(open_log(path, {.wake = [this] { on_wake(); }})) {}

  void append(const SharedBytes& payload) {
    const std::lock_guard lock{mutex_};
    appended_at_.push_back(Clock::now());
    const Index index = appended_at_.size();
    log_->append({index, 1, 1, false, payload});
    if (load_.keep_entries == 0 || index <= load_.keep_entries || index % load_.commits_per_second != 0)
      return;
    if (load_.thin) {
      log_->thin_before(index - load_.keep_entries, [](const Entry&) { return Bytes(16, 0); });
    } else {
      log_->trim_before(index - load_.keep_entries);
    }
  }

  void read_behind() {
    const std::lock_guard lock{mutex_};
    read_at_ = std::max(read_at_, log_->first());
    while (log_->read(read_at_)) read_at_ = read_at_ % log_->synced() + 1;
  }

  /// Waits for the last entries.
  std::vector<double> latencies_ms() {
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds{1})) {
      const std::lock_guard lock{mutex_};
      if (log_->failure() || log_->disk_full())
        throw Error("{}", log_->failure().value_or("the disk is full"));
      if (log_->synced() == log_->last()) {
        return {latencies_ms_.begin() +
                    static_cast<std::ptrdiff_t>(load_.warm_up_seconds * load_.commits_per_second),
                latencies_ms_.end()};
      }
    }
  }

 private:
  void on_wake() {
    const std::lock_guard lock{mutex_};
    log_->poll();
    while (latencies_ms_.size() < log_->synced()) {
      latencies_ms_.push_back(seconds_since(appended_at_[latencies_ms_.size()]) * 1e3);
    }
  }

  const Load& load_;
  std::mutex mutex_;  // The log's owner is whoever holds it.
  std::vector<Clock::time_point> appended_at_;
  std::vector<double> latencies_ms_;
  Index read_at_ = 1;
  std::unique_ptr<Log> log_;
};

void measure_commits(const std::filesystem::path& root, const Load& load) {
  Bytes noise(load.entry_bytes);
  std::ranges::generate(noise, std::independent_bits_engine<std::minstd_rand, 8, std::uint16_t>{});
  const auto payload = std::make_shared<const Bytes>(std::move(noise));
  std::deque<Writer> writers;
  for (std::size_t i = 0; i < load.logs; ++i) writers.emplace_back(root / std::to_string(i), load);

  const auto start = Clock::now();
  const double cpu_before = cpu_seconds();
  const std::uint64_t rate = load.commits_per_second * load.logs;
  for (std::uint64_t commit = 0; commit < rate * (load.warm_up_seconds + load.seconds); ++commit) {
    std::this_thread::sleep_until(start + std::chrono::nanoseconds{commit * 1'000'000'000 / rate});
    writers[commit % load.logs].append(payload);
    if (load.read_behind && commit > rate) writers[commit % load.logs].read_behind();
  }
  std::vector<double> all;
  for (Writer& writer : writers) std::ranges::copy(writer.latencies_ms(), std::back_inserter(all));
  const double elapsed = seconds_since(start);
  std::ranges::sort(all);
  fmt::print(
      "{:.0f} MB/s on {:.3f} cores; append to synced: p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f}, max {:.1f} ms\n",
      static_cast<double>(rate * (load.warm_up_seconds + load.seconds) * load.entry_bytes) / elapsed / 1e6,
      (cpu_seconds() - cpu_before) / elapsed, all[all.size() / 2], all[all.size() * 99 / 100],
      all[all.size() * 999 / 1000], all.back());
}

void measure_reading(const std::filesystem::path& path) {
  auto start = Clock::now();
  const auto log = open_log(path);
  fmt::print("opened {} MB in {:.3f} s", log->stored_bytes() / 1'000'000, seconds_since(start));

  start = Clock::now();
  LogReader reader{path};
  std::size_t bytes = 0;
  while (const auto entry = reader.next()) bytes += entry->payload->size();
  fmt::print("; read it at {:.0f} MB/s\n", static_cast<double>(bytes) / seconds_since(start) / 1e6);
}

}  // namespace
}  // namespace tw::storage

int main(int argc, char** argv) {
  tw::storage::Load load;
  CLI::App app{"Measures the log on the disk that holds --directory."};
  app.add_option("--directory", load.directory)->check(CLI::ExistingDirectory);
  app.add_option("--logs", load.logs)->check(CLI::PositiveNumber);
  app.add_option("--rate", load.commits_per_second, "Entries a second, for each log")
      ->check(CLI::PositiveNumber);
  app.add_option("--bytes", load.entry_bytes, "In each entry")
      ->check(CLI::Range(std::size_t{0}, tw::storage::max_entry_bytes));
  app.add_option("--seconds", load.seconds)->check(CLI::PositiveNumber);
  app.add_option("--warm-up", load.warm_up_seconds, "Seconds more, left out of the latencies");
  app.add_option("--keep", load.keep_entries, "Once a second, trim all but this many entries");
  app.add_flag("--thin", load.thin, "Thin instead of trimming");
  app.add_flag("--read-behind", load.read_behind, "Keep reading old entries meanwhile");
  CLI11_PARSE(app, argc, argv);
  try {
    const tw::ScratchDirectory scratch{load.directory};
    tw::storage::measure_commits(scratch.path(), load);
    tw::storage::measure_reading(scratch.path() / "0");
  } catch (const tw::Error& error) {
    fmt::print(stderr, "log_bench: {}\n", error.what());
    return 1;
  }
}

#pragma once

#include <random>

#include "storage/sim/sim_disk.hpp"
#include "storage/sim/sim_runner.hpp"

namespace tw::storage {

/// An entry whose content follows from the arguments alone.
inline Entry sample_entry(Index index, Term term = 1, std::size_t bytes = 100) {
  std::minstd_rand random{static_cast<std::uint32_t>(index * 1000 + term)};
  Bytes payload(bytes);
  for (std::uint8_t& byte : payload) byte = static_cast<std::uint8_t>(random());
  return {index, term, index / 4 + 1, false, std::make_shared<const Bytes>(std::move(payload))};
}

inline Bytes sample_thinner(const Entry& entry) {
  return copy_of(ByteView{*entry.payload}.first(entry.payload->size() / 10));
}

inline Entry sample_thinned(Entry entry) {
  if (!entry.thin) entry.payload = std::make_shared<const Bytes>(sample_thinner(entry));
  entry.thin = true;
  return entry;
}

inline bool same(const Entry& a, const Entry& b) {
  return a.index == b.index && a.term == b.term && a.needed_from == b.needed_from && a.thin == b.thin &&
         *a.payload == *b.payload;
}

/// A log on a simulated disk, for the tests of the log itself.
struct LogRig {
  explicit LogRig(const LogOptions& log_options = small_log_options()) : options(log_options) {
    create_log(disk, 7);
    reopen();
  }

  /// As after SIGKILL.
  void reopen() {
    log.reset();
    log = open_log(disk, runner, options);
  }

  void lose_power(std::uint64_t seed) {
    log.reset();
    disk.lose_power(seed);
    reopen();
  }

  void settle() {
    runner.run_all();
    log->poll();
  }

  /// Appends sample entries, and syncs each by itself.
  void commit_through(Index last, Term term = 1) {
    while (log->last() < last) {
      log->append(sample_entry(log->last() + 1, term));
      settle();
    }
  }

  std::optional<Entry> fetch(Index index) {
    if (auto entry = log->read(index)) return entry;
    settle();
    return log->read(index);
  }

  SimDisk disk;
  SimRunner runner;
  LogOptions options;
  std::unique_ptr<Log> log;
};

}  // namespace tw::storage

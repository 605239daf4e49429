#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <exception>
#include <thread>

#include "base/bell.hpp"
#include "history/releases.hpp"

namespace tw::report {

/// Runs a ReleaseWriter on a thread of its own. A write to a mapped file waits whenever the file system does,
/// and a worker must not. The price is that SIGKILL loses the samples of the last moment, which count as
/// misses.
class ReleaseScribe {
 public:
  explicit ReleaseScribe(const std::filesystem::path& folder);
  /// Writes all that is left.
  ~ReleaseScribe();

  /// Waits only if the disk is seconds behind. Throws what the writer has thrown.
  void record(const history::ReleaseSample& release);
  /// Has the samples so far written. Call it after a burst, so that one wake-up serves the whole.
  void hand_over();

 private:
  void write(const std::stop_token& stop);

  history::ReleaseWriter writer_;
  boost::lockfree::spsc_queue<history::ReleaseSample> queue_;
  bool has_news_ = false;
  Bell news_;
  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace tw::report

#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <exception>
#include <thread>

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

 private:
  void write(const std::stop_token& stop);
  void wake();

  history::ReleaseWriter writer_;
  boost::lockfree::spsc_queue<history::ReleaseSample> queue_;
  std::atomic<bool> woken_ = false;
  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace tw::report

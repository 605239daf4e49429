#pragma once

#include <sys/types.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>

#include "framing/frame.hpp"
#include "node/bulletin.hpp"

namespace tw::launch {

/// Runs this very program again, even if its file has been replaced since, in a process group of its own. The
/// child has `descriptor` under `its_number`. Throws Error.
pid_t spawn_self(std::vector<std::string> arguments, int descriptor, int its_number);

/// One node's child process, through any number of starts, and what they have used.
/// It has a process group of its own, so that Ctrl-C reaches only the parent.
class NodeProcess {
 public:
  struct Handlers {
    std::function<void(const node::Bulletin&)> bulletin;
    std::function<void(int wait_status)> exited;
  };

  NodeProcess(boost::asio::io_context& io, std::vector<std::string> arguments, Handlers handlers);
  /// Ends the process if it still runs.
  ~NodeProcess();
  NodeProcess(const NodeProcess&) = delete;
  NodeProcess& operator=(const NodeProcess&) = delete;

  /// Throws Error.
  void start();
  [[nodiscard]] bool running() const { return pid_ > 0; }
  /// Does nothing unless it runs.
  void signal(int number) const;

  [[nodiscard]] Duration cpu_time() const;
  [[nodiscard]] std::uint64_t peak_rss_bytes() const { return peak_rss_bytes_; }
  [[nodiscard]] shard::Counters counters() const;

 private:
  void read();
  void note_peak_rss();
  void reap();

  std::vector<std::string> arguments_;
  Handlers handlers_;
  boost::asio::posix::stream_descriptor bulletins_;
  framing::FrameReader reader_;
  pid_t pid_ = 0;
  Duration earlier_cpu_time_{};
  shard::Counters earlier_counters_;
  shard::Counters counters_;
  std::uint64_t peak_rss_bytes_ = 0;
};

/// "exit code 1" or "signal 11 (Segmentation fault)"
std::string describe_exit(int wait_status);

}  // namespace tw::launch

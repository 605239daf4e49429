#pragma once

#include "tagwarden/client.hpp"

namespace tw {

/// A program's recurring step, run on the thread of its clients. What it publishes and reads then passes
/// between no threads, so one thread can host a hundred vehicles or more.
class ClientTask {
 public:
  /// With hundreds of tasks on a thread, a step spends most of its time waiting for memory. So before a step,
  /// this is called with 0, 1, 2... for as long as it returns true. Each call may prefetch what is one
  /// pointer further away, while other tasks do the same. Pass the calls on to `RawRoamer::fetch_ahead`.
  using FetchAhead = std::function<bool(unsigned depth)>;

  /// `step` runs at once, and returns how long until it is to run again, which may be `forever`. It holds up
  /// all of the thread's clients, so it must not wait or throw. A roamer's calls never wait, and nor do
  /// `try_send` and `next(0s)`.
  ClientTask(const ClientThread& thread, std::function<Duration()> step, FetchAhead fetch_ahead = nullptr);
  /// Waits for a step that is under way, so the step must not destroy its own task.
  ~ClientTask();
  ClientTask(const ClientTask&) = delete;
  ClientTask& operator=(const ClientTask&) = delete;

  /// Has the step run soon, as after an `on_arrival`. Any thread may call it.
  void wake();

 private:
  class Running;

  std::shared_ptr<client::IoThread> thread_;
  std::shared_ptr<Running> running_;
};

}  // namespace tw

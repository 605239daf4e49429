#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "containment/containment.hpp"
#include "shard/recover/side_thread.hpp"

namespace tw::node {

/// A worker's side thread. It has normal priority, and its calls into the module are guarded like the
/// worker's.
class SideThread final : public shard::SideThread {
 public:
  using Verdicts = std::vector<containment::Verdict>;

  /// `after_job` is called on the side thread, with the calls that the job had to abandon.
  SideThread(containment::Containment& containment, std::string name,
             std::function<void(Verdicts)> after_job);
  /// Finishes the jobs.
  ~SideThread() override { running_.reset(); }

  void post(std::function<void()> job) override;

 private:
  std::function<void(Verdicts)> after_job_;
  boost::asio::io_context jobs_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> running_{jobs_.get_executor()};
  std::jthread thread_;
};

}  // namespace tw::node

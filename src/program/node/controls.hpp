#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "folder/data_folder.hpp"
#include "node/holdings.hpp"
#include "protocol/directory.hpp"

namespace tw::node {

class BlackBox;
class WorkerThread;

/// What an operator asks of the node as a whole. It is not for the main thread or a worker, since it waits
/// for the workers and the disk.
class Controls {
 public:
  using Restart = std::function<void(const protocol::Restart&)>;

  /// `workers` is complete before the first call, and does not change afterwards.
  Controls(const folder::DataFolder& folder, std::map<std::uint32_t, WorkerThread>& workers,
           const Holdings& holdings, const BlackBox& black_box, Restart restart);

  /// Nothing if the question is for the directory. Throws Error.
  std::optional<protocol::NodeStatus> answer(const protocol::Question& question);
  /// Several threads may call it at once.
  [[nodiscard]] protocol::NodeStatus status(const protocol::GetNode& asked) const;
  [[nodiscard]] protocol::NodeStatus without_copies() const;
  [[nodiscard]] const BlackBox& black_box() const { return black_box_; }

 private:
  const folder::DataFolder& folder_;
  std::map<std::uint32_t, WorkerThread>& workers_;
  const Holdings& holdings_;
  const BlackBox& black_box_;
  Restart restart_;
  std::chrono::steady_clock::time_point started_ = std::chrono::steady_clock::now();
  std::uint64_t process_;
  std::atomic<bool> drained_;
};

}  // namespace tw::node

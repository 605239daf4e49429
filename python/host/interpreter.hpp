#pragma once

#include <pybind11/pybind11.h>

#include <array>
#include <boost/interprocess/sync/interprocess_semaphore.hpp>

#include "base/python_hooks.hpp"
#include "tagwarden/abi.hpp"

namespace tw::python {

/// Is made with the GIL, once, and never destroyed.
class Interpreter final : public abi::Interpreter, public InterpreterLock {
 public:
  Interpreter();

  void interrupt(pthread_t thread, const std::atomic<std::uint64_t>& current, std::uint64_t call) override;
  const char* abandon(const char* why) override;
  const void* enrol() override;
  bool is_kept_from(const void* thread) override;
  [[nodiscard]] bool has_futex(std::uintptr_t address) const override;

 private:
  [[noreturn]] void serve_interruptions();
  const char* with_traceback(const char* why, PyThreadState* thread);

  pybind11::object raise_in_;
  pybind11::object overdue_;
  std::size_t runtime_bytes_;

  // The latest request. If two threads are overdue at once, one may get none, and is then abandoned.
  std::atomic<pthread_t> thread_{};
  std::atomic<const std::atomic<std::uint64_t>*> current_ = nullptr;
  std::atomic<std::uint64_t> call_ = 0;
  std::atomic<bool> interrupts_ = false;
  std::atomic<bool> probes_ = false;  // The same thread is to show that the GIL can be had.
  std::chrono::steady_clock::time_point probed_at_;
  boost::interprocess::interprocess_semaphore requested_{0};

  int scratch_;  // A file in memory.
  std::array<std::array<char, 4096>, 16> reasons_{};
  std::size_t used_reasons_ = 0;
};

}  // namespace tw::python

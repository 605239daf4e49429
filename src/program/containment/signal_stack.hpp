#pragma once

#include <array>
#include <csignal>
#include <cstddef>
#include <memory>

namespace tw::containment {

/// While this lasts, the thread that made it can handle the overflow of its own stack.
class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = memory_->data(), .ss_size = memory_->size()};
    ::sigaltstack(&stack, &earlier_);
  }
  ~SignalStack() { ::sigaltstack(&earlier_, nullptr); }
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;

 private:
  using Memory = std::array<std::byte, 256 * std::size_t{1024}>;

  std::unique_ptr<Memory> memory_ = std::make_unique_for_overwrite<Memory>();
  stack_t earlier_{};
};

}  // namespace tw::containment

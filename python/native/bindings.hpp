#pragma once

// The parts of the extension tagwarden._core. Its types are in tagwarden/_core.pyi.

#include "native/waiting.hpp"
#include "tagwarden/client_error.hpp"

namespace tw::python {

void bind_client(py::module_& core);
void bind_publisher(py::module_& core);
void bind_roamer(py::module_& core);
void bind_spool(py::module_& core);
void bind_subscription(py::module_& core);
void bind_watchdog(py::module_& core);

using SharedCodec = std::shared_ptr<Codec>;

/// A C++ object that Python closes at a time of its choosing. A call that is under way keeps it alive.
template <class T>
class Closable {
 public:
  Closable(const char* what, std::shared_ptr<T> object) : what_(what), object_(std::move(object)) {}
  Closable(Closable&&) noexcept = default;
  ~Closable() {
    if (is_open()) close();
  }

  [[nodiscard]] bool is_open() const { return object_ != nullptr; }

  [[nodiscard]] const std::shared_ptr<T>& get() const {
    if (!object_) throw ClientError(std::string{"the "} + what_ + " is closed");
    return object_;
  }

  /// A destructor may wait for a node, or for a thread.
  void close() {
    unlocked([last = std::move(object_)]() mutable { last.reset(); });
  }

 private:
  const char* what_;
  std::shared_ptr<T> object_;
};

}  // namespace tw::python

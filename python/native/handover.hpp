#pragma once

// After a call with `*` or `**`, or through C, Python runs signals' handlers before it stores the result. If
// one raises, the result is thrown away, though the function has returned.

#include <pybind11/pybind11.h>

namespace tw::python {

/// Watches a message that the running Python function is about to return. All of it needs the GIL.
class Handover {
 public:
  /// The message's type must have no `__del__`.
  explicit Handover(pybind11::handle message);
  Handover(const Handover&) = delete;
  Handover& operator=(const Handover&) = delete;
  ~Handover();

  /// The message went with the result of the very call that fetched it.
  [[nodiscard]] bool failed() const { return failed_; }

 private:
  static void on_freed(PyObject* message);
  [[nodiscard]] bool is_unwinding_the_call(PyObject* trace) const;

  // These are only compared, so they keep nothing alive.
  PyObject* message_;
  PyObject* own_globals_;
  PyFrameObject* caller_ = nullptr;
  int instruction_ = 0;
  bool failed_ = false;
};

}  // namespace tw::python

#pragma once

// Every call from the runtime into Python goes through here.

#include "native/casters.hpp"

namespace tw::python {

/// Holds the GIL for as long as it lasts.
class Entry {
 public:
  Entry();
  ~Entry() { PyGILState_Release(state_); }
  Entry(const Entry&) = delete;
  Entry& operator=(const Entry&) = delete;

  /// Throws abi::Overdue if the call was interrupted. One that caught the exception fails too, or its result
  /// would depend on the clock.
  static void finish();
  /// Throws an exception with the traceback, which needs no GIL.
  [[noreturn]] static void fail(py::error_already_set& error);

 private:
  PyGILState_STATE state_;
};

template <class Work>
void call_python(Work work) {
  const Entry entry;
  try {
    work();
  } catch (py::error_already_set& error) {
    Entry::fail(error);
  }
  Entry::finish();
}

/// Raises an exception in the call that the thread is in. The caller has the GIL.
void interrupt(unsigned long thread, py::handle exception);

/// Throws if a call that gave this has yet to run, as that of an async function has.
inline void require_finished(py::handle result) {
  if (PyCoro_CheckExact(result.ptr()) || PyGen_CheckExact(result.ptr()) ||
      PyAsyncGen_CheckExact(result.ptr()))
    py::module_::import("tagwarden._plain").attr("require_finished")(result);
}

template <class... Arguments>
void call(py::handle function, const Arguments&... arguments) {
  const std::array pointers{arguments.ptr()...};
  require_finished(owned(PyObject_Vectorcall(function.ptr(), pointers.data(), pointers.size(), nullptr)));
}

/// Sets an attribute, past any __setattr__. A null value deletes it.
inline void put(py::handle object, const char* name, py::handle value) {
  if (PyObject_GenericSetAttr(object.ptr(), owned(PyUnicode_InternFromString(name)).ptr(), value.ptr()) != 0)
    throw py::error_already_set();
}

}  // namespace tw::python

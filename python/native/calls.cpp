#include "native/calls.hpp"

#include "tagwarden/abi.hpp"

namespace tw::python {
namespace {

constexpr std::string_view too_long = "it ran for longer than its time_limit";

/// Under the GIL.
std::vector<unsigned long> interrupted_threads;

bool take_interruption() {
  if (interrupted_threads.empty() || std::erase(interrupted_threads, PyThread_get_thread_ident()) == 0)
    return false;
  PyThreadState_SetAsyncExc(PyThread_get_thread_ident(), nullptr);
  return true;
}

PyGILState_STATE take_gil() {
  // The thread keeps its state between calls, and with it any threading.local.
  if (PyGILState_GetThisThreadState() == nullptr) {
    PyGILState_Ensure();
    PyEval_SaveThread();
  }
  return PyGILState_Ensure();
}

std::string traceback_of(py::error_already_set& error) {
  try {
    const py::object trace = error.trace() ? error.trace() : py::none();
    return py::module_::import("tagwarden._hosting")
        .attr("describe")(error.value(), trace)
        .cast<std::string>();
  } catch (const py::error_already_set&) {
    return error.what();
  }
}

}  // namespace

Entry::Entry() : state_(take_gil()) {
  take_interruption();  // It came just as an earlier call ended.
}

void Entry::finish() {
  if (take_interruption()) throw abi::Overdue(std::string{too_long});
}

void Entry::fail(py::error_already_set& error) {
  const bool overdue = take_interruption();
  const std::string traceback = traceback_of(error);
  if (overdue) throw abi::Overdue(std::string{too_long} + '\n' + traceback);
  throw std::runtime_error(traceback);
}

void interrupt(unsigned long thread, py::handle exception) {
  interrupted_threads.push_back(thread);
  PyThreadState_SetAsyncExc(thread, exception.ptr());
}

}  // namespace tw::python

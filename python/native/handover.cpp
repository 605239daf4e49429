#include "native/handover.hpp"

#include <opcode.h>

#include <unordered_map>

namespace tw::python {
namespace {

namespace py = pybind11;

std::unordered_map<PyObject*, Handover*>& watched() {
  static auto* const all = new std::unordered_map<PyObject*, Handover*>;  // Python may outlive statics.
  return *all;
}

template <class Object>
py::object stolen(Object* object) {
  return py::reinterpret_steal<py::object>(reinterpret_cast<PyObject*>(object));
}

bool is_call(PyFrameObject* frame, int instruction) {
  const py::object code = stolen(PyFrame_GetCode(frame));
  const py::object bytes = stolen(PyCode_GetCode(reinterpret_cast<PyCodeObject*>(code.ptr())));
  if (!bytes) return false;
  const int operation = static_cast<unsigned char>(PyBytes_AsString(bytes.ptr())[instruction]);
#ifdef PRECALL
  if (operation == PRECALL) return true;
#endif
  // From Python 3.12, a failure while `*` reads an iterator frees that iterator's batch in the same way.
  return operation == CALL || (operation == CALL_FUNCTION_EX && PY_MINOR_VERSION < 12);
}

}  // namespace

Handover::Handover(py::handle message) : message_(message.ptr()), own_globals_(PyEval_GetGlobals()) {
  PyFrameObject* const own = PyEval_GetFrame();
  const py::object caller = stolen(own == nullptr ? nullptr : PyFrame_GetBack(own));
  if (!caller) return;
  caller_ = reinterpret_cast<PyFrameObject*>(caller.ptr());
  instruction_ = PyFrame_GetLasti(caller_);
  Py_TYPE(message_)->tp_finalize = on_freed;  // Unlike `__del__`, it sees the exception.
  watched()[message_] = this;
}

Handover::~Handover() {
  if (const auto found = watched().find(message_); found != watched().end() && found->second == this)
    watched().erase(found);
}

void Handover::on_freed(PyObject* message) {
  const auto found = watched().extract(message);
  if (!found || PyErr_Occurred() == nullptr) return;
  const py::error_scope error;
  found.mapped()->failed_ = found.mapped()->is_unwinding_the_call(error.trace);
}

// A C caller that has dealt with the message and then fails frees it before the traceback has this frame.
bool Handover::is_unwinding_the_call(PyObject* trace) const {
  if (trace == nullptr || !PyTraceBack_Check(trace)) return false;
  const auto* const top = reinterpret_cast<PyTracebackObject*>(trace);
  if (top->tb_frame != caller_ || top->tb_lasti != instruction_ || PyEval_GetFrame() != caller_) return false;
  const bool is_a_later_call =
      top->tb_next != nullptr && stolen(PyFrame_GetGlobals(top->tb_next->tb_frame)).ptr() == own_globals_;
  return !is_a_later_call && is_call(caller_, instruction_);
}

}  // namespace tw::python

#include "native/message.hpp"

#include <algorithm>

#include "native/codec.hpp"

namespace tw::python {
namespace {

// A class of pybind11's would cost each message a second allocation and an entry in a table.
struct MessageObject {
  PyObject head;
  std::array<PyObject*, 3> fields;
  LostCount lost;  // Null once it has been read.
};

MessageObject& as_message(PyObject* self) { return *reinterpret_cast<MessageObject*>(self); }

PyObject* allocate_message(PyTypeObject* type, const std::array<py::handle, 3>& fields, LostCount lost) {
  PyObject* const self = type->tp_alloc(type, 0);
  if (self == nullptr) return nullptr;
  MessageObject& message = as_message(self);
  std::ranges::transform(fields, message.fields.begin(),
                         [](py::handle field) { return field.inc_ref().ptr(); });
  std::construct_at(&message.lost, std::move(lost));
  return self;
}

PyObject* new_message(PyTypeObject* type, PyObject* arguments, PyObject* keywords) {
  std::array<const char*, 4> names{"value", "tag", "port", nullptr};
  PyObject* value = nullptr;
  PyObject* tag = nullptr;
  PyObject* port = nullptr;
  if (PyArg_ParseTupleAndKeywords(arguments, keywords, "OOO:Message", const_cast<char**>(names.data()),
                                  &value, &tag, &port) == 0)
    return nullptr;
  return allocate_message(type, {value, tag, port}, nullptr);
}

void free_message(PyObject* self) {
  PyObject_GC_UnTrack(self);
  MessageObject& message = as_message(self);
  if (message.lost && PyErr_Occurred() != nullptr) ++*message.lost;
  std::destroy_at(&message.lost);
  for (PyObject* field : message.fields) Py_DECREF(field);
  PyTypeObject* const type = Py_TYPE(self);
  type->tp_free(self);
  Py_DECREF(type);
}

int traverse_message(PyObject* self, visitproc visit, void* arg) {
  for (PyObject* field : as_message(self).fields) Py_VISIT(field);
  Py_VISIT(Py_TYPE(self));
  return 0;
}

template <std::size_t Field>
PyObject* read_message_field(PyObject* self, void* /*closure*/) {
  as_message(self).lost.reset();
  return Py_NewRef(as_message(self).fields[Field]);
}

}  // namespace

void bind_message(py::module_& core) {
  static std::array<PyGetSetDef, 4> getters{{{"value", read_message_field<0>},
                                             {"tag", read_message_field<1>},
                                             {"port", read_message_field<2>},
                                             {}}};
  std::array<PyType_Slot, 5> slots{{{Py_tp_new, reinterpret_cast<void*>(new_message)},
                                    {Py_tp_dealloc, reinterpret_cast<void*>(free_message)},
                                    {Py_tp_traverse, reinterpret_cast<void*>(traverse_message)},
                                    {Py_tp_getset, getters.data()},
                                    {}}};
  PyType_Spec spec{"tagwarden._core.MessageBase", sizeof(MessageObject), 0,
                   Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC, slots.data()};
  core.attr("MessageBase") = owned(PyType_FromSpec(&spec));
}

py::object make_message(py::handle type, const std::array<py::handle, 3>& fields, LostCount lost) {
  return owned(allocate_message(reinterpret_cast<PyTypeObject*>(type.ptr()), fields, std::move(lost)));
}

}  // namespace tw::python

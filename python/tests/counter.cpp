// An extension with state of its own, as each of Cython's has.

#include <pybind11/pybind11.h>

PYBIND11_MODULE(counter, module) {
  static int count = 0;
  module.def("next", [] { return ++count; });
}

// An extension that a process can load only once, since it registers a class.

#include <pybind11/pybind11.h>

struct Gauge {
  int millimetres = 1435;
};

PYBIND11_MODULE(gauge, module) {
  pybind11::class_<Gauge>(module, "Gauge").def(pybind11::init()).def_readonly("mm", &Gauge::millimetres);
}

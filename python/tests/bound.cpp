// An extension that imports a file of its package by the full name, as NumPy's do.

#include <pybind11/pybind11.h>

PYBIND11_MODULE(bound, module) { module.attr("rates") = pybind11::module_::import("track.rates"); }

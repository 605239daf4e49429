// A compiled file of a package, for bound.cpp to import.

#include <pybind11/pybind11.h>

PYBIND11_MODULE(rates, module) { module.attr("CENTS") = 1; }

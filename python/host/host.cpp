// The plug-in with which a node runs Python devices in its own process.

#include <dlfcn.h>

#include "host/interpreter.hpp"
#include "host/startup.hpp"

extern "C" [[gnu::visibility("default")]] void tagwarden_python_catalog(const tw::module::Setup& setup,
                                                                        tw::abi::Catalog& catalog) {
  static tw::python::Interpreter* const interpreter = [] {
    static const char within_plug_in = 0;
    Dl_info self{};
    ::dladdr(&within_plug_in, &self);
    tw::python::start_python(self.dli_fname);
    const pybind11::gil_scoped_acquire gil;
    return new tw::python::Interpreter;
  }();
  catalog.interpreter = interpreter;
  const pybind11::gil_scoped_acquire gil;
  tw::python::add_types(setup, catalog);
}

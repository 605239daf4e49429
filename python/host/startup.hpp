#pragma once

// For the two things that run a module's Python: a node's plug-in for devices, and the child process.

#include <pybind11/pybind11.h>

#include <filesystem>

#include "module/child/messages.hpp"

namespace tw::python {

/// Starts the interpreter, and imports the package that was built with `binary`. The GIL is then free.
void start_python(const std::filesystem::path& binary);

/// Runs a module's top level, and adds its types. It needs the GIL. Throws std::runtime_error.
void add_types(const module::Setup& setup, abi::Catalog& catalog);

}  // namespace tw::python

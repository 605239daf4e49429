// The plug-in that a node loads for a Python file. It is the only part of Tagwarden that links with Python.

#include <dlfcn.h>

#include <cmath>
#include <csignal>
#include <filesystem>
#include <map>

#include "host/interpreter.hpp"

namespace tw::python {
namespace {

namespace fs = std::filesystem;
namespace py = pybind11;

void require(const PyStatus& status) {
  if (PyStatus_Exception(status) != 0)
    throw std::runtime_error(std::string{"Python cannot start: "} + (status.err_msg ? status.err_msg : ""));
}

/// Python finds its library and its site-packages from where its program is.
fs::path program() {
  const char* const environment = std::getenv("VIRTUAL_ENV");
  return environment != nullptr ? fs::path{environment} / "bin/python" : TAGWARDEN_PYTHON_PROGRAM;
}

/// The package that was built with this plug-in.
fs::path package() {
  Dl_info self{};
  ::dladdr(reinterpret_cast<void*>(&package), &self);
  return fs::path{self.dli_fname}.parent_path().parent_path() / "python3/dist-packages/tagwarden";
}

void start_python() {
  // Python 3.11 hashes None by its address, which would give a set that holds it another order in each
  // process.
  Py_TYPE(Py_None)->tp_hash = [](PyObject*) -> Py_hash_t { return 0x4e6f'6e65; };
  // Likewise each NaN.
  static const hashfunc hash_of_float = PyFloat_Type.tp_hash;
  PyFloat_Type.tp_hash = [](PyObject* number) {
    return std::isnan(PyFloat_AS_DOUBLE(number)) ? Py_hash_t{0} : hash_of_float(number);
  };

  PyPreConfig early;
  PyPreConfig_InitPythonConfig(&early);
  early.configure_locale = 0;
  early.utf8_mode = 1;
  require(Py_PreInitialize(&early));

  PyConfig config;
  PyConfig_InitPythonConfig(&config);
  const std::unique_ptr<PyConfig, decltype(&PyConfig_Clear)> clear{&config, PyConfig_Clear};
  config.install_signal_handlers = 0;
  config.configure_c_stdio = 0;
  config.buffered_stdio = 0;  // The interpreter is never shut down, so nothing would flush.
  config.write_bytecode = 0;
  config.use_hash_seed = 1;  // Every copy hashes a str alike.
  config.hash_seed = 0;
  require(PyConfig_SetBytesString(&config, &config.executable, program().c_str()));
  require(Py_InitializeFromConfig(&config));
  PyEval_SaveThread();
}

/// By its path, so that neither another copy of it is taken, nor anything else from its parent folder.
void import_package() {
  const py::module_ loading = py::module_::import("importlib.util");
  const py::object spec =
      loading.attr("spec_from_file_location")("tagwarden", (package() / "__init__.py").string());
  const py::object module = loading.attr("module_from_spec")(spec);
  py::module_::import("sys").attr("modules")["tagwarden"] = module;
  spec.attr("loader").attr("exec_module")(module);
}

/// Importing `signal` takes over Ctrl-C, which is the program's.
void import_signal() {
  struct sigaction earlier {};
  ::sigaction(SIGINT, nullptr, &earlier);
  py::module_::import("signal");
  ::sigaction(SIGINT, &earlier, nullptr);
}

using Copies = std::map<std::string, std::string>;

void add_types(const char* file, const Copies& copies, abi::Catalog& catalog) {
  static Interpreter* const interpreter = [] {
    import_signal();
    import_package();
    return new Interpreter;
  }();
  catalog.interpreter = interpreter;
  const py::dict kept;
  for (const auto& [path, copy] : copies) kept[py::bytes{path}] = py::bytes{copy};
  const py::object refusal =
      py::module_::import("tagwarden._hosting").attr("load")(py::bytes{file}, kept, py::capsule{&catalog});
  if (!refusal.is_none()) throw std::runtime_error(refusal.cast<std::string>());
}

}  // namespace
}  // namespace tw::python

/// `copies` are the kept files to run, by the paths that they stand for.
extern "C" [[gnu::visibility("default")]] void tagwarden_python_catalog(const char* file,
                                                                        const tw::python::Copies& copies,
                                                                        tw::abi::Catalog& catalog) {
  if (Py_IsInitialized() == 0) tw::python::start_python();
  const pybind11::gil_scoped_acquire gil;
  tw::python::add_types(file, copies, catalog);
}

/// `kept` is another version of the file that is `loaded`.
extern "C" [[gnu::visibility("default")]] void tagwarden_python_beside(const char* kept, const char* loaded,
                                                                       tw::abi::Catalog& catalog) {
  namespace py = pybind11;
  const py::gil_scoped_acquire gil;
  const py::object refusal =
      py::module_::import("tagwarden._hosting")
          .attr("load_beside")(py::bytes{kept}, py::bytes{loaded}, py::capsule{&catalog});
  if (!refusal.is_none()) throw std::runtime_error(refusal.cast<std::string>());
}

extern "C" [[gnu::visibility("default")]] void tagwarden_python_forget() {
  if (Py_IsInitialized() == 0) return;
  const pybind11::gil_scoped_acquire gil;
  pybind11::module_::import("tagwarden._modules").attr("forget_modules")();
}

/// The path and content of each file that a loaded one was run from, by the name to keep it under.
extern "C" [[gnu::visibility("default")]] void tagwarden_python_files(
    const char* file, std::map<std::string, std::pair<std::string, std::string>>& files) {
  namespace py = pybind11;
  const py::gil_scoped_acquire gil;
  try {
    const py::module_ hosting = py::module_::import("tagwarden._hosting");
    for (const py::handle each : hosting.attr("files_run")(py::bytes{file})) {
      const auto [name, path, content] = each.cast<std::tuple<std::string, std::string, std::string>>();
      files[name] = {path, content};
    }
  } catch (const py::error_already_set& error) {
    throw std::runtime_error(error.what());
  }
}

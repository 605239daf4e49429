#include "host/startup.hpp"

#include <cmath>
#include <csignal>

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

void start_interpreter() {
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
void import_package(const fs::path& package) {
  const py::module_ loading = py::module_::import("importlib.util");
  const py::object spec =
      loading.attr("spec_from_file_location")("tagwarden", (package / "__init__.py").string());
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

}  // namespace

void start_python(const fs::path& binary) {
  start_interpreter();
  const py::gil_scoped_acquire gil;
  import_signal();
  import_package(binary.parent_path().parent_path() / "python3/dist-packages/tagwarden");
  py::module_::import("tagwarden._hosting");
}

void add_types(const module::Setup& setup, abi::Catalog& catalog) {
  py::object declared = py::none();
  if (setup.declared) {
    declared = py::list{};
    for (const std::string& name : *setup.declared) declared.attr("append")(py::bytes{name});
  }
  const py::object refusal =
      py::module_::import("tagwarden._hosting")
          .attr("load")(py::bytes{setup.main}, py::bytes{setup.home}, declared, py::capsule{&catalog});
  if (!refusal.is_none()) throw std::runtime_error(refusal.cast<std::string>());
}

}  // namespace tw::python

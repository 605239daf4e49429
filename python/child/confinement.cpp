#include "child/confinement.hpp"

#include <fcntl.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <sqlite3.h>

#include <map>
#include <mutex>

#include "child/policy.hpp"

namespace tw::python {
namespace {

namespace fs = std::filesystem;
namespace py = pybind11;

using Refusal = Policy::Refusal;

/// SQLite opens files without the GIL.
std::mutex guard_mutex;
std::optional<Policy> policy;
Refusal first_refusal;
std::set<std::string> opened;
PyObject* refused_type = nullptr;

/// Nothing for a descriptor, which was checked as it was opened, and for what is no path at all.
std::optional<fs::path> path_in(py::handle given, py::handle folder = {}) {
  PyObject* encoded = nullptr;
  if (PyUnicode_FSConverter(given.ptr(), static_cast<void*>(&encoded)) == 0) {
    PyErr_Clear();
    return std::nullopt;
  }
  const fs::path path = std::string{py::reinterpret_steal<py::bytes>(encoded)};
  const long descriptor = folder && PyLong_Check(folder.ptr()) ? PyLong_AsLong(folder.ptr()) : -1;
  std::error_code gone;
  return (descriptor < 0 ? fs::current_path(gone) : fs::path{"/proc/self/fd"} / std::to_string(descriptor)) /
         path;
}

/// One path among an event's arguments, and the descriptor from which it counts.
struct Use {
  enum Kind : std::uint8_t { read, change, new_folder } kind;
  std::size_t path = 0;
  std::size_t folder = 0;  // Zero: the event has none.
};

const std::multimap<std::string_view, Use>& uses() {
  static const std::multimap<std::string_view, Use> by_event{{"os.getxattr", {Use::read}},
                                                             {"os.listxattr", {Use::read}},
                                                             {"import", {Use::read, 1}},
                                                             {"sqlite3.load_extension", {Use::read, 1}},
                                                             {"os.mkdir", {Use::new_folder, 0, 2}},
                                                             {"os.rmdir", {Use::change, 0, 1}},
                                                             {"os.remove", {Use::change, 0, 1}},
                                                             {"os.truncate", {Use::change}},
                                                             {"os.chmod", {Use::change, 0, 2}},
                                                             {"os.chown", {Use::change, 0, 3}},
                                                             {"os.utime", {Use::change, 0, 3}},
                                                             {"os.setxattr", {Use::change}},
                                                             {"os.removexattr", {Use::change}},
                                                             {"os.symlink", {Use::change, 1, 2}},
                                                             {"os.rename", {Use::change, 0, 2}},
                                                             {"os.rename", {Use::read, 0, 2}},
                                                             {"os.rename", {Use::change, 1, 3}},
                                                             {"os.link", {Use::change, 0, 2}},
                                                             {"os.link", {Use::read, 0, 2}},
                                                             {"os.link", {Use::change, 1, 3}}};
  return by_event;
}

/// Another program could read anything. Libraries run these few to learn about the machine.
Refusal check_program(py::handle command) {
  const auto shown = std::string{py::str{command}};
  for (const char* harmless : {"['/sbin/ldconfig', '-p']", "['uname', '-p']", "['lscpu']"}) {
    if (shown == harmless) return {};
  }
  return "it may not start " + shown + ", since another process could read any file: use a sink or a client";
}

Refusal check_open(const py::tuple& arguments) {
  const std::optional<fs::path> path = path_in(arguments[0]);
  if (!path) return {};
  const auto mode = arguments[1].is_none() ? std::string{} : arguments[1].cast<std::string>();
  int flags = arguments[2].cast<int>();
  if (flags == 0 && mode.find_first_of("wax") != std::string::npos) flags = O_WRONLY;  // As by fopen.
  const std::lock_guard lock{guard_mutex};
  if (const auto name = policy->name_in_home(*path); name && !mode.empty()) opened.insert(*name);
  return policy->check_open(*path, flags);
}

Refusal check_use(Use::Kind kind, const std::optional<fs::path>& path) {
  if (!path) return {};
  const std::lock_guard lock{guard_mutex};
  if (kind == Use::read) return policy->check_read(*path);
  return kind == Use::change ? policy->check_change(*path) : policy->check_new_folder(*path);
}

Refusal check_event(std::string_view event, const py::tuple& arguments) {
  if (event == "open") return check_open(arguments);
  if (event == "os.listdir" || event == "os.scandir" || event == "os.chdir")
    return check_use(Use::read, path_in(arguments[0].is_none() ? py::object{py::str{"."}} : arguments[0]));
  if (event == "subprocess.Popen" || event == "os.exec" || event == "os.posix_spawn")
    return check_program(arguments[1]);
  if (event == "os.system") return check_program(arguments[0]);
  if (event == "os.fork" || event == "os.forkpty") return check_program(py::str{"a copy of itself"});
  for (auto [each, end] = uses().equal_range(event); each != end; ++each) {
    const Use& use = each->second;
    const py::object folder = use.folder == 0 ? py::object{} : py::object{arguments[use.folder]};
    if (Refusal refusal = check_use(use.kind, path_in(arguments[use.path], folder))) return refusal;
  }
  return {};
}

int audit(const char* event, PyObject* arguments, void* /*unused*/) {
  try {
    const Refusal refusal = check_event(event, py::reinterpret_borrow<py::tuple>(arguments));
    if (!refusal) return 0;
    PyErr_SetObject(refused_type,
                    py::reinterpret_steal<py::object>(PyUnicode_DecodeFSDefault(refusal->c_str())).ptr());
    const std::lock_guard lock{guard_mutex};
    if (!first_refusal) first_refusal = refusal;
  } catch (py::error_already_set& error) {
    error.restore();
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_TypeError, error.what());
  }
  return -1;
}

/// Every file that SQLite opens comes by here, also for ATTACH, a URI or VACUUM INTO.
int open_for_sqlite(const char* path, int flags, int mode) {
  const std::lock_guard lock{guard_mutex};
  std::error_code gone;
  const fs::path file = fs::absolute(path, gone);
  // It asks to write each database, and settles for reading one if it may not.
  const bool settles = (flags & O_ACCMODE) == O_RDWR && fs::exists(file, gone) && policy->check_change(file);
  const Refusal refusal = settles ? Refusal{} : policy->check_open(file, flags);
  if (!settles && !refusal) return ::open(path, flags, mode);
  if (!first_refusal) first_refusal = refusal;
  errno = EACCES;
  return -1;
}

}  // namespace

void confine(const module::Setup& setup) {
  const py::module_ in_python = py::module_::import("tagwarden._confinement");
  in_python.attr("install")();
  policy.emplace(setup, in_python.attr("installed")().cast<std::vector<std::string>>());
  refused_type = in_python.attr("Refused").ptr();
  sqlite3_vfs* const files = ::sqlite3_vfs_find(nullptr);
  if (files->xSetSystemCall(files, "open", reinterpret_cast<sqlite3_syscall_ptr>(open_for_sqlite)) !=
          SQLITE_OK ||
      PySys_AddAuditHook(audit, nullptr) != 0)
    throw std::runtime_error("Python cannot be kept to its module's files");
}

std::optional<std::string> take_refusal() {
  const std::lock_guard lock{guard_mutex};
  if (policy) policy->end_call();
  return std::exchange(first_refusal, {});
}

std::vector<std::string> take_opened() {
  const std::lock_guard lock{guard_mutex};
  const std::set<std::string> names = std::exchange(opened, {});
  return {names.begin(), names.end()};
}

}  // namespace tw::python

#pragma once

#include <pybind11/pybind11.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <string>
#include <vector>

namespace tw::python {

namespace py = pybind11;

struct Naming;

/// The tuples and frozen records that a federate can reach apart from its state, and their names. All calls
/// need the GIL, unless it is empty.
class Constants {
 public:
  Constants() = default;
  /// `by_name` is from tagwarden._constants. `outer` are further ones, which must outlast these.
  explicit Constants(const py::dict& by_name, const Constants* outer = nullptr) : outer_(outer) {
    add(by_name);
  }

  void add(const py::dict& by_name) {
    for (const auto& [key, value] : by_name) {
      const auto name = key.cast<std::string>();
      objects_.try_emplace(name, py::reinterpret_borrow<py::object>(value));
      names_.try_emplace(value.ptr(), name);
    }
  }

  /// Null if it is none of them.
  [[nodiscard]] const std::string* name_of(py::handle value) const {
    if (const auto found = names_.find(value.ptr()); found != names_.end()) return &found->second;
    return outer_ == nullptr ? nullptr : outer_->name_of(value);
  }

  [[nodiscard]] bool has(const std::string& name) const {
    return objects_.contains(name) || (outer_ != nullptr && outer_->has(name));
  }

  /// Null if there is none. One that has left the file that `name` begins with is sought in the module.
  [[nodiscard]] py::object find(const std::string& name) const {
    if (const auto found = objects_.find(name); found != objects_.end()) return found->second;
    if (outer_ != nullptr) return outer_->find(name);
    const auto moved = objects_.find(name.substr(name.starts_with('<') ? name.find('>') + 1 : 0));
    return moved == objects_.end() ? py::object{} : moved->second;
  }

  /// What `save_imports` of tagwarden._import_hook has given, to be saved with the names.
  std::string imports;
  /// If set, it hears of a state's names before any is looked up.
  std::function<void(const std::vector<Naming>&)> prepare;

 private:
  const Constants* outer_ = nullptr;
  boost::unordered_flat_map<std::string, py::object> objects_;
  boost::unordered_flat_map<PyObject*, std::string> names_;
};

}  // namespace tw::python

#pragma once

#include <pybind11/pybind11.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

namespace tw::python {

namespace py = pybind11;

/// The tuples and frozen records that a federate can reach apart from its state, and their names. All calls
/// need the GIL, unless it is empty.
class Constants {
 public:
  Constants() = default;
  /// `by_name` is from tagwarden._constants. `outer` are further ones, which must outlast these.
  explicit Constants(const py::dict& by_name, const Constants* outer = nullptr) : outer_(outer) {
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

  /// Null if there is none. One that has left the file that `name` begins with is sought in the module.
  [[nodiscard]] py::object find(const std::string& name) const {
    if (const auto found = objects_.find(name); found != objects_.end()) return found->second;
    if (outer_ != nullptr) return outer_->find(name);
    const auto moved = objects_.find(name.substr(name.starts_with('<') ? name.find('>') + 1 : 0));
    return moved == objects_.end() ? py::object{} : moved->second;
  }

 private:
  const Constants* outer_ = nullptr;
  boost::unordered_flat_map<std::string, py::object> objects_;
  boost::unordered_flat_map<PyObject*, std::string> names_;
};

}  // namespace tw::python

#pragma once

// A Duration is an int of nanoseconds, since a timedelta has only microseconds. A Tag is a named tuple.

#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "native/codec.hpp"
#include "tagwarden/time.hpp"

template <>
struct pybind11::detail::type_caster<tw::Duration> {
  PYBIND11_TYPE_CASTER(tw::Duration, const_name("int"));

  bool load(handle given, bool /*convert*/) {
    make_caster<std::int64_t> count;
    if (!count.load(given, false)) return false;
    value = tw::Duration{cast_op<std::int64_t>(count)};
    return true;
  }

  static handle cast(tw::Duration duration, return_value_policy /*policy*/, handle /*parent*/) {
    return PyLong_FromLong(duration.count());
  }
};

template <>
struct pybind11::detail::type_caster<tw::Tag> {
  PYBIND11_TYPE_CASTER(tw::Tag, const_name("Tag"));

  /// tagwarden.Tag, from when the extension is imported.
  static inline PyTypeObject* python_type = nullptr;

  bool load(handle given, bool convert) {
    using Pair = std::pair<tw::Duration, std::uint32_t>;
    make_caster<Pair> pair;
    if (!pair.load(given, convert)) return false;
    std::tie(value.time, value.microstep) = cast_op<Pair>(std::move(pair));
    return true;
  }

  static handle cast(tw::Tag tag, return_value_policy /*policy*/, handle /*parent*/) {
    object made = tw::python::owned(python_type->tp_alloc(python_type, 2));
    PyTuple_SET_ITEM(made.ptr(), 0, int_(tag.time.count()).release().ptr());
    PyTuple_SET_ITEM(made.ptr(), 1, int_(tag.microstep).release().ptr());
    return made.release();
  }
};

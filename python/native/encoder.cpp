#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <utility>

#include "native/layout.hpp"
#include "tagwarden/codec.hpp"

namespace tw::python {
namespace {

using Kind = Schema::Kind;

/// A value that does not fit. The path grows as this passes up through the encoder.
struct Misfit {
  bool wrong_type = false;
  std::string why;
  std::string path;
};

[[noreturn]] void expected(std::string_view what, py::handle got) {
  throw Misfit{true, fmt::format("expected {}, got {}", what, Py_TYPE(got.ptr())->tp_name)};
}

/// Takes over the result of a conversion, which is null if `from` is not `what`.
py::object converted(PyObject* result, std::string_view what, py::handle from) {
  if (result != nullptr) return owned(result);
  const py::error_already_set error;
  if (error.matches(PyExc_TypeError)) expected(what, from);
  if (error.matches(PyExc_OverflowError) || error.matches(PyExc_UnicodeError))
    throw Misfit{false, py::str(error.value())};
  throw py::error_already_set{error};
}

bool is_exactly(py::handle value, const py::object& type) { return py::type::handle_of(value).is(type); }

/// 'l' and 'q' are the same here, and so are '<f' and 'f'.
bool same_format(std::string_view given, std::string_view wanted) {
  if (given.find_first_of("@=<") == 0) given.remove_prefix(1);
  return given == wanted || (given == "l" && wanted == "q") || (given == "L" && wanted == "Q");
}

template <Purpose For>
class Encoder {
  static constexpr bool exact = For == Purpose::state;

 public:
  explicit Encoder(Bytes& out, const Constants* constants = nullptr) : out_(out), constants_(constants) {}

  void run(const std::string& name, const Shape& shape, py::handle value) {
    try {
      write(shape, value);
      if (!exact && out_.size() < least_size_)
        throw Misfit{false, "a list of items that take no bytes cannot be read: send their count"};
    } catch (const Misfit& misfit) {
      const std::string text = fmt::format("{}{}: {}", name, misfit.path, misfit.why);
      if (misfit.wrong_type) throw py::type_error(text);
      throw py::value_error(text);
    }
  }

  void write_identities() {
    if (!complements_.empty()) {
      append(out_, view_of(complements_mark));
      tw::encode(out_, complements_);
    }
    if (!constants_->imports.empty()) namings_.push_back({naming_of_imports, constants_->imports});
    if (!namings_.empty()) {
      append(out_, view_of(constants_mark));
      tw::encode(out_, namings_);
    }
    if (!aliases_.empty()) append(out_, view_of(aliases_mark));
    for (const Alias& alias : aliases_) tw::encode(out_, alias);
  }

 private:
  void write(const Shape& shape, py::handle value) {
    if (exact && is_mutable(shape) && refer_back(value)) return;
    if (!exact || !is_frozen(shape)) return write_content(shape, value);
    const Constants* const constants = constants_;
    if (note_frozen(value)) constants_ = nullptr;
    write_content(shape, value);
    constants_ = constants;
  }

  void write_content(const Shape& shape, py::handle value) {
    switch (shape.kind) {
      case Kind::boolean:
        return write_bool(value);
      case Kind::duration:
        return write_number<std::int64_t>(value);
      case Kind::string:
        return write_text(value);
      case Kind::optional:
        tw::encode(out_, !value.is_none());
        if (!value.is_none()) write(shape.children[0], value);
        return;
      case Kind::list:
      case Kind::array:
        return write_items(shape, value);
      case Kind::record:
        return write_record(shape, value);
      default:
        const py::object number = shape.form == Form::member ? value_of_member(shape, value) : py::object{};
        module::with_number(shape.kind,
                            [&]<class T>(T) { write_number<T>(number ? py::handle{number} : value); });
    }
  }

  bool refer_back(py::handle value) {
    const auto [earlier, added] = seen_.try_emplace(value.ptr(), seen_.size() + 1);
    tw::encode(out_, added ? std::uint32_t{0} : earlier->second);
    if (added) kept_.push_back(py::reinterpret_borrow<py::object>(value));
    return !added;
  }

  /// Returns whether it is a constant.
  bool note_frozen(py::handle value) {
    const auto number = static_cast<std::uint32_t>(frozen_.size() + aliases_.size());
    const auto [earlier, added] = frozen_.try_emplace(value.ptr(), number);
    if (added) {
      kept_.push_back(py::reinterpret_borrow<py::object>(value));
    } else {
      aliases_.push_back({number, earlier->second});
    }
    const std::string* const name = constants_ == nullptr ? nullptr : constants_->name_of(value);
    if (name != nullptr && named_.insert(name).second) namings_.push_back({number, *name});
    return name != nullptr;
  }

  py::object value_of_member(const Shape& shape, py::handle value) {
    if (!is_exactly(value, shape.type)) expected(shape.type.attr("__name__").cast<std::string>(), value);
    if (exact) {
      if (py::hasattr(value, "_all_bits"))
        complements_.push_back({members_, py::str(value.attr("_all_bits"))});
      ++members_;
    }
    return value.attr("_value_");
  }

  void write_bool(py::handle value) {
    const bool numpy = !exact && std::string_view{Py_TYPE(value.ptr())->tp_name}.starts_with("numpy.bool");
    if (!PyBool_Check(value.ptr()) && !numpy) expected("a bool", value);
    tw::encode(out_, PyObject_IsTrue(value.ptr()) == 1);
  }

  template <std::integral T>
  void write_number(py::handle value) {
    if (!PyLong_CheckExact(value.ptr())) {
      if (exact) expected("an int", value);
      return write_number<T>(converted(PyNumber_Index(value.ptr()), "an int", value));
    }
    const auto number = [&] {
      if constexpr (std::is_signed_v<T>) {
        return PyLong_AsLong(value.ptr());
      } else {
        return PyLong_AsUnsignedLong(value.ptr());
      }
    }();
    if (!std::in_range<T>(number) || (number + 1 == 0 && PyErr_Occurred() != nullptr)) {
      PyErr_Clear();
      using Limits = std::numeric_limits<T>;
      throw Misfit{false, fmt::format("expected a number from {} to {}", +Limits::min(), +Limits::max())};
    }
    tw::encode(out_, static_cast<T>(number));
  }

  template <std::floating_point T>
  void write_number(py::handle value) {
    if constexpr (exact) {
      const bool whole = PyLong_CheckExact(value.ptr());
      if (!whole && !PyFloat_CheckExact(value.ptr())) expected("a float", value);
      tw::encode(out_, whole);
      if (whole) return write_number<std::int64_t>(value);
    }
    const double number = PyFloat_AsDouble(value.ptr());
    if (number == -1 && PyErr_Occurred() != nullptr) converted(nullptr, "a float", value);
    using Stored = std::conditional_t<exact, double, T>;
    using Limits = std::numeric_limits<Stored>;
    if (std::isfinite(number) && std::isinf(static_cast<Stored>(number)))
      throw Misfit{false, fmt::format("expected a number no larger than {}", Limits::max())};
    // Processors, and the interpreter's two ways to add, differ in which NaN they give.
    tw::encode(out_, std::isnan(number) ? Limits::quiet_NaN() : static_cast<Stored>(number));
  }

  void write_text(py::handle value) {
    if (exact ? !PyUnicode_CheckExact(value.ptr()) : !PyUnicode_Check(value.ptr())) expected("a str", value);
    py::object escaped;
    Py_ssize_t size = 0;
    const char* text = PyUnicode_AsUTF8AndSize(value.ptr(), &size);
    if (text == nullptr) {
      PyErr_Clear();
      escaped =
          converted(PyUnicode_AsEncodedString(value.ptr(), "utf-8", unicode_errors(For)), "a str", value);
      text = PyBytes_AS_STRING(escaped.ptr());
      size = PyBytes_GET_SIZE(escaped.ptr());
    }
    tw::encode(out_, static_cast<std::uint32_t>(size));
    append(out_, view_of({text, static_cast<std::size_t>(size)}));
  }

  void write_count(const Shape& shape, std::size_t count) {
    if (shape.kind == Kind::list) {
      tw::encode(out_, static_cast<std::uint32_t>(count));
      least_size_ = std::max(least_size_, out_.size() + count);
    } else if (count != shape.count) {
      throw Misfit{false, fmt::format("expected {} items, got {}", shape.count, count)};
    }
  }

  static void require_container(const Shape& shape, py::handle value) {
    PyTypeObject* const type = shape.form == Form::bytes     ? &PyBytes_Type
                               : shape.form == Form::view    ? &PyMemoryView_Type
                               : shape.form == Form::tuple   ? &PyTuple_Type
                               : shape.form == Form::mapping ? &PyDict_Type
                                                             : &PyList_Type;
    if (!Py_IS_TYPE(value.ptr(), type)) expected(fmt::format("a {}", type->tp_name), value);
  }

  /// Copies numbers whole, if they lie in memory just as they are encoded.
  bool write_buffer(const Shape& shape, py::handle value) {
    if (PyObject_CheckBuffer(value.ptr()) == 0) return false;
    Py_buffer buffer;
    if (PyObject_GetBuffer(value.ptr(), &buffer, PyBUF_FULL_RO) != 0) throw py::error_already_set();
    const std::unique_ptr<Py_buffer, decltype(&PyBuffer_Release)> release{&buffer, PyBuffer_Release};
    const Item item = item_of(shape.children[0]);
    if (buffer.ndim != 1 || std::cmp_not_equal(buffer.itemsize, item.size) ||
        !same_format(buffer.format, item.format) || (exact && buffer.readonly == 0))
      return false;
    write_count(shape, buffer.len / buffer.itemsize);
    if (PyBuffer_ToContiguous(grow(out_, buffer.len), &buffer, buffer.len, 'C') != 0)
      throw py::error_already_set();
    return true;
  }

  void write_items(const Shape& shape, py::handle value) {
    if (shape.form == Form::mapping) return write_mapping(shape, value);
    if (exact) require_container(shape, value);
    if (write_buffer(shape, value)) return;
    if (exact && shape.form == Form::view)
      throw Misfit{true, "expected a read-only memoryview of the declared numbers"};
    // A set has no order that another process would share.
    if (PySequence_Check(value.ptr()) == 0 || PyUnicode_Check(value.ptr())) expected("a sequence", value);
    const auto items = py::reinterpret_steal<py::tuple>(owned(PySequence_Tuple(value.ptr())).release());
    write_count(shape, items.size());
    std::size_t position = 0;
    try {
      for (; position < items.size(); ++position)
        write(shape.children[0], PyTuple_GET_ITEM(items.ptr(), position));
    } catch (Misfit& misfit) {
      misfit.path.insert(0, fmt::format("[{}]", position));
      throw;
    }
  }

  void write_mapping(const Shape& shape, py::handle value) {
    if (!exact && !PyDict_CheckExact(value.ptr()) &&
        py::isinstance(value, py::module_::import("tagwarden._repeated_keys").attr("RepeatedKeys"))) {
      write_count(shape, py::len(value));
      for (const py::handle entry : value.attr("items")())
        write_entry(shape.children[0], entry[py::int_{0}], entry[py::int_{1}]);
      return;
    }
    require_container(shape, value);
    const py::dict entries = owned(PyDict_Copy(value.ptr()));
    write_count(shape, entries.size());
    for (const auto& [key, item] : entries) write_entry(shape.children[0], key, item);
  }

  void write_entry(const Shape& entry, py::handle key, py::handle item) {
    try {
      write(entry.children[0], key);
      write(entry.children[1], item);
    } catch (Misfit& misfit) {
      misfit.path.insert(0, fmt::format("[{}]", std::string{py::repr(key)}));
      throw;
    }
  }

  /// Another named tuple may have the same fields in another order.
  static bool goes_by_position(const Shape& shape, py::handle value) {
    return PyTuple_Check(value.ptr()) && (is_exactly(value, shape.type) || !py::hasattr(value, "_fields") ||
                                          !py::hasattr(shape.type, "_fields"));
  }

  void write_record(const Shape& shape, py::handle value) {
    if (shape.children.empty() && shape.form == Form::plain && value.is_none()) return;
    const bool by_key = !exact && PyDict_Check(value.ptr());
    const bool by_position = shape.form == Form::tuple && goes_by_position(shape, value);
    if (exact && !is_exactly(value, shape.type))
      expected(py::str(shape.type.attr("__name__")).cast<std::string>(), value);
    if (by_position && py::len(value) != shape.count)
      throw Misfit{false, fmt::format("expected {} items, got {}", shape.count, py::len(value))};
    if (by_key) {
      refuse_unknown_keys(shape, value);
    } else if (exact && shape.form != Form::plain) {
      const py::object attributes = py::getattr(value, "__dict__", py::none());
      if (!attributes.is_none()) refuse_unknown_keys(shape, attributes);
    }
    for (std::size_t i = 0; i < shape.children.size(); ++i) {
      const Shape& field = shape.children[i];
      try {
        if (by_position) {
          write(field, PyTuple_GET_ITEM(value.ptr(), i));
        } else {
          write(field, by_key ? entry_of(value, field)
                              : attribute_of(value, field, !exact && shape.form == Form::plain));
        }
      } catch (Misfit& misfit) {
        misfit.path.insert(0, "." + field.field.cast<std::string>());
        throw;
      }
    }
  }

  static void refuse_unknown_keys(const Shape& shape, py::handle entries) {
    for (const auto& [key, item] : py::reinterpret_borrow<py::dict>(entries)) {
      const auto same = [&key = key](const Shape& field) { return field.field.is(key); };
      const auto equal = [&key = key](const Shape& field) { return field.field.equal(key); };
      if (std::ranges::none_of(shape.children, same) && std::ranges::none_of(shape.children, equal))
        throw Misfit{false, fmt::format("{} is not one of its fields", std::string{py::repr(key)})};
    }
  }

  static py::object entry_of(py::handle entries, const Shape& field) {
    if (PyObject* const found = PyDict_GetItem(entries.ptr(), field.field.ptr()))
      return py::reinterpret_borrow<py::object>(found);
    if (field.kind != Kind::optional) throw Misfit{false, "it is missing"};
    return py::none();
  }

  static py::object attribute_of(py::handle record, const Shape& field, bool is_undeclared) {
    PyObject* const found = PyObject_GetAttr(record.ptr(), field.field.ptr());
    if (found != nullptr || PyErr_ExceptionMatches(PyExc_AttributeError) == 0) return owned(found);
    PyErr_Clear();
    if (is_undeclared && field.kind == Kind::optional) return py::none();  // The port may have gained it.
    throw Misfit{true,
                 fmt::format("the {} that was given has no such field", Py_TYPE(record.ptr())->tp_name)};
  }

  Bytes& out_;
  const Constants* constants_;  // None within a constant.
  boost::unordered_flat_map<PyObject*, std::uint32_t> seen_;
  boost::unordered_flat_map<PyObject*, std::uint32_t> frozen_;
  std::vector<py::object> kept_;  // So that no other object gets the address of one that was seen.
  std::vector<Alias> aliases_;
  std::vector<Naming> namings_;
  std::vector<Complement> complements_;
  std::uint32_t members_ = 0;
  boost::unordered_flat_set<const std::string*> named_;
  std::size_t least_size_ = 0;  // A message's reader wants a byte for each item of a list.
};

}  // namespace

void Codec::encode(Bytes& out, py::handle value) const {
  Encoder<Purpose::message>{out}.run(schema_.name, root_, value);
}

bool are_saved_alike(const Shape& shape, py::handle one, py::handle other) {
  std::array<Bytes, 2> saved;
  try {
    Encoder<Purpose::state>{saved[0]}.run({}, shape, one);
    Encoder<Purpose::state>{saved[1]}.run({}, shape, other);
  } catch (const py::builtin_exception&) {
    return false;
  }
  return saved[0] == saved[1];
}

void Codec::save(Bytes& out, py::handle state, const Constants& constants) const {
  Encoder<Purpose::state> encoder{out, &constants};
  encoder.run(schema_.name, root_, state);
  encoder.write_identities();
}

bool Codec::matches(py::handle state, ByteView saved) const {
  Bytes values;
  Encoder<Purpose::state>{values}.run(schema_.name, root_, state);
  return std::ranges::equal(values, saved.first(std::min(values.size(), saved.size())));
}

}  // namespace tw::python

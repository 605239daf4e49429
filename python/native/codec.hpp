#pragma once

// Python objects to and from the SDK's encoding, without a detour through JSON.

#include <pybind11/pybind11.h>

#include <vector>

#include "native/constants.hpp"
#include "tagwarden/bytes.hpp"
#include "tagwarden/schema.hpp"

namespace tw::python {

namespace py = pybind11;

/// What stands for a schema's node in Python, where there is a choice.
enum class Form : std::uint8_t {
  plain,      // A number, str, list or optional. A record is a dict.
  bytes,      // A list or array of u8.
  view,       // A list or array of numbers, as a read-only memoryview.
  tuple,      // A list, array or record.
  mapping,    // A list of records of a key and a value, as a dict.
  member,     // A number, as a member of the enum `type`.
  dataclass,  // A record, as an instance of `type`.
  frozen,     // The same, for a type that cannot be changed.
};

/// Numbers that their enum lacks. A schema has no members, so a saved message may hold any.
enum class Strays : std::uint8_t { kept, refused };

struct Shape {
  Schema::Kind kind = Schema::Kind::record;
  std::uint32_t count = 0;
  Form form = Form::plain;
  py::object field;  // An interned str.
  py::object type;
  std::vector<Shape> children;
};

/// All calls need the GIL. They throw py::type_error or py::value_error, which name the field, or
/// DecodeError.
class Codec {
 public:
  /// `root` is a tagwarden._shapes.Shape.
  Codec(std::string name, py::handle root);
  /// For a type that the program has not declared: records are dicts, and lists of u8 are bytes.
  explicit Codec(Schema schema);

  [[nodiscard]] const Schema& schema() const { return schema_; }

  /// A message may be given loosely: a dict for a record, or any sequence or buffer for a list.
  void encode(Bytes& out, py::handle value) const;
  [[nodiscard]] py::object decode(ByteView bytes, Strays strays = Strays::kept) const;

  /// A state must come back from its bytes such that no handler can tell. So only exact types are taken, a
  /// float keeps all its bits, an int in its place stays an int, and what is shared stays shared. One of
  /// the constants comes back as the one that then has its name, if that is equal to it.
  void save(Bytes& out, py::handle state, const Constants& constants = {}) const;
  [[nodiscard]] py::object restore(ByteView bytes, const Constants& constants = {}) const;
  /// Whether the state was saved as those bytes, whichever tuples and frozen records are one object. That may
  /// differ between sound copies: one that an earlier release saved has no constants.
  [[nodiscard]] bool matches(py::handle state, ByteView saved) const;

 private:
  Schema schema_;
  Shape root_;
};

/// Lets the SDK's templates write a Python object.
struct Typed {
  const Codec* codec = nullptr;
  py::handle value;
};

inline void encode(Bytes& out, const Typed& typed) { typed.codec->encode(out, typed.value); }

/// Takes over the result of a call to Python's C API, or throws its error.
inline py::object owned(PyObject* result) {
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

inline py::bytes bytes_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline ByteView view_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

/// Text that need not be UTF-8. Stray bytes come back as they were when it is encoded again.
inline py::object text_of(std::string_view text) {
  return owned(PyUnicode_DecodeUTF8(text.data(), std::ssize(text), "surrogateescape"));
}

}  // namespace tw::python

#pragma once

// What the encoder and the decoder must agree on, beyond the SDK's encoding.

#include "module/shape.hpp"
#include "native/codec.hpp"

namespace tw::python {

enum class Purpose : std::uint8_t { message, state };

/// In a state, each such object is preceded by a u32: zero if its content follows, or else the number, from
/// one, of the earlier such object that it is.
inline bool is_mutable(const Shape& shape) {
  const bool sequence = shape.kind == Schema::Kind::list || shape.kind == Schema::Kind::array;
  return shape.form == Form::mapping || shape.form == Form::dataclass ||
         (sequence && shape.form == Form::plain);
}

/// In a state, each such object is written in full wherever it stands, and they are numbered from zero. If
/// any is an earlier one, the state is followed by `aliases_mark` and an Alias for each, in order.
inline bool is_frozen(const Shape& shape) { return shape.form == Form::tuple || shape.form == Form::frozen; }

inline constexpr std::string_view aliases_mark = "aliases:";

struct Alias {
  std::uint32_t later = 0;
  std::uint32_t earlier = 0;
};

/// If a state holds constants, `constants_mark` and a list of these, in order, come before any aliases. What
/// lies within such a constant is left out.
struct Naming {
  std::uint32_t frozen = 0;
  std::string name;
};

/// In a last Naming, whose name lists the files that handlers have imported into the federate's contexts.
inline constexpr std::uint32_t naming_of_imports = 0xFFFF'FFFF;

inline constexpr std::string_view constants_mark = "constants:";

/// A flag that `~` has made also stands for bits that have no name. If a state holds any, `complements_mark`
/// and a list of these, in order, come right after its values. Members of enums are numbered from zero.
struct Complement {
  std::uint32_t member = 0;
  std::string bits;  // In decimal, since they may take 65.
};

inline constexpr std::string_view complements_mark = "complements:";

/// Whether both would be saved as the same values in a state.
bool are_saved_alike(const Shape& shape, py::handle one, py::handle other);

/// In a state, a stray byte and the character that stands for it are not the same.
constexpr const char* unicode_errors(Purpose purpose) {
  return purpose == Purpose::state ? "surrogatepass" : "surrogateescape";
}

/// A number as the `struct` module and buffers know it.
struct Item {
  std::string format;
  std::size_t size = 0;  // Zero if it is not a number.
};

inline Item item_of(const Shape& shape) {
  Item item;
  module::with_number(shape.kind, [&]<class T>(T) {
    item = {py::format_descriptor<T>::format(), sizeof(T)};
  });
  return item;
}

}  // namespace tw::python

#pragma once

// Walking a Schema's flat tree. The schema must be well formed, as those from the SDK are.

#include <cstddef>
#include <cstdint>

#include "base/growth.hpp"

namespace tw::module {

using tw::end_of;

/// Calls `visit` with a zero of the C++ type behind a numeric kind. Returns false for any other kind.
template <class Visit>
bool with_number(Schema::Kind kind, Visit visit) {
  const auto is = [&](Schema::Kind wanted, auto zero) {
    if (kind == wanted) visit(zero);
    return kind == wanted;
  };
  using enum Schema::Kind;
  return is(i8, std::int8_t{}) || is(i16, std::int16_t{}) || is(i32, std::int32_t{}) ||
         is(i64, std::int64_t{}) || is(u8, std::uint8_t{}) || is(u16, std::uint16_t{}) ||
         is(u32, std::uint32_t{}) || is(u64, std::uint64_t{}) || is(f32, float{}) || is(f64, double{});
}

}  // namespace tw::module

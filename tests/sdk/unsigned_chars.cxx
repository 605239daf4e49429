// It is compiled with the unsigned `char` and `wchar_t` that ARM has.

#include "tagwarden/describe.hpp"

using Kind = tw::Schema::Kind;

static_assert(tw::detail::number_kind<char>() == Kind::i8);
static_assert(tw::detail::number_kind<wchar_t>() == Kind::i16);
static_assert(tw::detail::number_kind<unsigned char>() == Kind::u8);

#include "history/varint.hpp"

#include <gtest/gtest.h>

namespace tw::history {
namespace {

TEST(Varint, ComesBackAtEveryLengthWhateverFollows) {
  for (unsigned shift = 0; shift < 64; ++shift) {
    for (const std::uint64_t pattern :
         {0x8000'0000'0000'0000U, 0xFFFF'FFFF'FFFF'FFFFU, 0x9E37'79B9'7F4A'7C15U}) {
      for (const Bytes& after : {Bytes{}, Bytes(9, 0xFF), Bytes(9, 0x7F)}) {
        Bytes bytes;
        append_varint(bytes, pattern >> shift);
        append(bytes, after);
        ByteView in = bytes;
        ASSERT_EQ(take_varint(in), pattern >> shift);
        ASSERT_EQ(in.size(), after.size());
      }
    }
  }
}

}  // namespace
}  // namespace tw::history

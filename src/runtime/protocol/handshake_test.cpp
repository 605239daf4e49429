#include "protocol/handshake.hpp"

#include <gtest/gtest.h>

namespace tw::protocol {
namespace {

std::string reason_for(ByteView frame) {
  const auto read = read_hello(frame, {.newest = 8, .oldest = 7}, {.lowest = 10, .highest = 11});
  const auto* rejection = std::get_if<Rejection>(&read);
  return rejection != nullptr ? rejection->reason : "";
}

TEST(Hello, OfAReleaseWithOneVersionIsToldBoth) {
  Bytes hello = to_bytes(magic);
  encode(hello, std::uint32_t{5});
  append(hello, Bytes{0, 2});
  EXPECT_EQ(reason_for(hello),
            "the caller speaks protocol version 5 and the node versions 7 to 8, so the caller needs a later "
            "Tagwarden");
}

TEST(Hello, MayHaveMoreAtItsEndButNotLess) {
  Bytes hello = to_bytes(Hello{.versions = {.newest = 20, .oldest = 7}});
  for (std::size_t size = 0; size < hello.size(); ++size)
    EXPECT_NE(reason_for(ByteView{hello}.first(size)), "");
  append(hello, Bytes{1, 2, 3});
  EXPECT_EQ(reason_for(hello), "");
}

TEST(Hello, NeedsALevelInCommonOnlyIfItGivesAny) {
  const auto reason_at = [](std::optional<Levels> levels) {
    return reason_for(to_bytes(Hello{.levels = levels}));
  };
  EXPECT_EQ(reason_at(std::nullopt), "");
  EXPECT_EQ(reason_at(Levels{9, 10}), "");
  EXPECT_EQ(reason_at(Levels{11, 12}), "");
  EXPECT_EQ(reason_at(Levels{8, 9}),
            "the caller runs at levels 8 to 9 and the node at levels 10 to 11, so the caller needs a later "
            "Tagwarden");
  EXPECT_EQ(reason_at(Levels{12, 12}),
            "the caller runs at level 12 and the node at levels 10 to 11, so the caller needs an earlier "
            "Tagwarden");
}

}  // namespace
}  // namespace tw::protocol

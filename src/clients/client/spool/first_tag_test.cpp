#include "client/spool/first_tag.hpp"

#include <gtest/gtest.h>

#include "tagwarden/describe.hpp"

namespace tw::client {
namespace {

struct Lift {
  std::uint32_t container = 7;
};
struct WeighedLift {
  std::uint32_t container = 7;
  std::optional<std::uint8_t> tons{};
  std::optional<Time> first_tag{};
  std::optional<std::uint8_t> plugs{};
};

TEST(FirstTag, IsSetInAnyVersionAndLeavesTheOtherFieldsAlone) {
  constexpr Time first{5};
  const auto corrected = [&](Bytes value) {
    set_first_tag(schema_of<WeighedLift>(), value, first);
    return value;
  };
  EXPECT_FALSE(has_first_tag(schema_of<Lift>()));
  ASSERT_TRUE(has_first_tag(schema_of<WeighedLift>()));
  EXPECT_EQ(corrected(to_bytes(WeighedLift{.tons = 0, .plugs = 2})), to_bytes(WeighedLift{7, 0, first, 2}));
  EXPECT_EQ(corrected(to_bytes(WeighedLift{.first_tag = Time{}})),
            to_bytes(WeighedLift{.first_tag = Time{}}));
  Bytes without_plugs = to_bytes(WeighedLift{.first_tag = first});
  without_plugs.pop_back();
  EXPECT_EQ(corrected(to_bytes(Lift{})), without_plugs);
}

}  // namespace
}  // namespace tw::client

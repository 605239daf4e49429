#include "base/stored_fields.hpp"

#include <gtest/gtest.h>

namespace tw {
namespace {

struct PartThen {
  std::string name;
};

struct WholeThen {
  std::vector<PartThen> parts;
  std::optional<PartThen> spare;
  std::uint16_t last = 0;
};

struct Part {
  std::string name;
  std::uint32_t added = 7;
  static constexpr std::size_t format_1_fields = 1;
};

struct Whole {
  std::vector<Part> parts;
  std::optional<Part> spare;
  std::uint16_t last = 0;
};

static_assert(format_of<WholeThen>() == 1 && format_of<Whole>() == 2);

TEST(StoredFields, ThatAreNewGetTheirDefaultsAtAnyDepth) {
  const Bytes old = to_bytes(WholeThen{{{"a"}, {"b"}}, PartThen{"c"}, 9});
  EXPECT_EQ(to_bytes(from_stored<Whole>(old, 1, "file")),
            to_bytes(Whole{{{"a", 7}, {"b", 7}}, Part{"c", 7}, 9}));
  EXPECT_THROW(from_stored<Whole>(old, 2, "file"), Error);
}

TEST(StoredFields, AreAllReadInTheFormatThatHasThem) {
  const Bytes stored = to_bytes(Whole{{{"a", 1}, {"b", 2}}, Part{"c", 3}, 9});
  EXPECT_EQ(to_bytes(from_stored<Whole>(stored, 2, "file")), stored);
}

}  // namespace
}  // namespace tw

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

struct Label {
  std::string name;
  std::uint32_t added = 3;
  static constexpr std::size_t format_2_fields = 1;
};

struct Box {
  Label label;
  std::uint8_t second = 2;
  static constexpr std::size_t format_1_fields = 1;
};

struct GrownTwice {
  std::uint8_t first = 1;
  std::uint8_t second = 2;
  std::uint8_t third = 3;
  static constexpr std::size_t format_1_fields = 1;
  static constexpr std::size_t format_2_fields = 2;
};

struct Seal {
  std::uint8_t first = 1;
  std::uint8_t second = 2;
  static constexpr std::size_t format_4_fields = 1;
};

struct Parcel {
  std::vector<Seal> seals;
  std::uint8_t second = 2;
  static constexpr std::size_t format_3_fields = 1;
};

struct Crate {
  std::vector<Seal> seals;
  std::uint8_t second = 2;
  static constexpr std::size_t format_5_fields = 1;
};

static_assert(format_of<Crate>() == 6 && stored_fields<Crate>(5) == 1 && stored_fields<Crate>(6) == 2);
static_assert(format_of<Parcel>() == 5 && stored_fields<Seal>(4) == 1 && stored_fields<Seal>(5) == 2);
static_assert(format_of<Box>() == 3 && format_of<GrownTwice>() == 3);
static_assert(format_of<WholeThen>() == 1 && format_of<Whole>() == 2);

TEST(StoredFields, ThatAreNewGetTheirDefaultsAtAnyDepth) {
  const Bytes old = to_bytes(WholeThen{{{"a"}, {"b"}}, PartThen{"c"}, 9});
  EXPECT_EQ(to_bytes(from_stored<Whole>(old, 1, "file")),
            to_bytes(Whole{{{"a", 7}, {"b", 7}}, Part{"c", 7}, 9}));
  EXPECT_THROW(from_stored<Whole>(old, 2, "file"), Error);
}

TEST(StoredFields, AreThoseOfEachFormatThatAStructHasGrownThrough) {
  EXPECT_EQ(to_bytes(from_stored<GrownTwice>(Bytes{7}, 1, "file")), (Bytes{7, 2, 3}));
  EXPECT_EQ(to_bytes(from_stored<GrownTwice>(Bytes{7, 8}, 2, "file")), (Bytes{7, 8, 3}));
  EXPECT_EQ(to_bytes(from_stored<GrownTwice>(Bytes{7, 8, 9}, 3, "file")), (Bytes{7, 8, 9}));
  EXPECT_EQ(to_bytes(from_stored<Box>(to_bytes(PartThen{"a"}), 1, "file")), to_bytes(Box{{"a", 3}, 2}));
}

TEST(StoredFields, AreAllReadInTheFormatThatHasThem) {
  const Bytes stored = to_bytes(Whole{{{"a", 1}, {"b", 2}}, Part{"c", 3}, 9});
  EXPECT_EQ(to_bytes(from_stored<Whole>(stored, 2, "file")), stored);
}

}  // namespace
}  // namespace tw

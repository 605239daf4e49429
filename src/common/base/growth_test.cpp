#include "base/growth.hpp"

#include <gtest/gtest.h>

#include "tagwarden/describe.hpp"

namespace tw {
namespace {

struct Empty {};
struct Leg {
  std::array<std::int16_t, 12> rows;
  std::vector<std::optional<Duration>> waits;
  Empty nothing;
  AnyJson extra;
};
struct Plain {
  std::optional<bool> early;
  std::int32_t id;
};
struct Grown {
  std::optional<bool> early;
  std::int32_t id;
  std::optional<float> wind;
  std::optional<Leg> leg;
};
struct OtherName {
  std::optional<bool> early;
  std::int32_t id;
  std::optional<float> gust;
};
struct Required {
  std::optional<bool> early;
  std::int32_t id;
  std::optional<float> wind;
  std::string note;
};
template <class Inner>
struct Outer {
  Inner inner;
};

template <class One, class Other>
bool fit() {
  EXPECT_EQ(are_versions(schema_of<One>(), schema_of<Other>()),
            are_versions(schema_of<Other>(), schema_of<One>()));
  return are_versions(schema_of<One>(), schema_of<Other>());
}

TEST(Versions, OnlyOptionalFieldsAtTheEndOfTheOutermostStructMakeAVersion) {
  EXPECT_TRUE((fit<Plain, Grown>()));
  EXPECT_TRUE((fit<Plain, OtherName>()));
  EXPECT_TRUE((fit<Empty, Outer<std::optional<int>>>()));
  EXPECT_FALSE((fit<Grown, OtherName>()));
  EXPECT_FALSE((fit<Plain, Required>()));
  EXPECT_FALSE((fit<Empty, Plain>()));
  EXPECT_FALSE((fit<Outer<Plain>, Outer<Grown>>()));
  EXPECT_FALSE((fit<Outer<std::optional<Plain>>, Outer<std::optional<Grown>>>()));
  EXPECT_FALSE((fit<std::vector<Plain>, std::vector<Grown>>()));
}

TEST(Versions, FactsGiveEachFieldBack) {
  const Facts facts = field_facts(schema_of<Grown>(), "in");
  EXPECT_EQ(facts,
            (Facts{{"in", " field 3", "wind: optional f32"},
                   {"in", " field 4",
                    "leg: optional {rows: array of 12 i16, waits: list of optional duration, nothing: {}, "
                    "extra: json}"}}));
  EXPECT_EQ(longest_version(schema_of<Plain>(), facts).nodes, schema_of<Grown>().nodes);
  EXPECT_EQ(shortest_version(schema_of<Grown>()).nodes, schema_of<Plain>().nodes);
}

TEST(Versions, AMalformedFactAddsNoField) {
  const std::string whole = field_facts(schema_of<Grown>(), "in").back().sense;
  std::vector<std::string> senses{"wind: f32", whole + " ", "deep: "};
  for (int level = 0; level < 100'000; ++level) senses.back() += "optional ";
  for (std::size_t size = 0; size < whole.size(); ++size) senses.push_back(whole.substr(0, size));
  for (const std::string& sense : senses)
    EXPECT_EQ(longest_version(schema_of<Plain>(), Facts{{"in", " field 3", sense}}), schema_of<Plain>());
}

}  // namespace
}  // namespace tw

#include "module/json.hpp"

#include <gmock/gmock.h>

#include <random>

#include "base/error.hpp"
#include "module/conform.hpp"
#include "tagwarden/describe.hpp"

namespace tw::module {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

struct Stop {
  std::int8_t level = -1;
  bool open = true;
};
struct Route {
  std::string name = "quay";
  Stop first;
  std::vector<Stop> stops{{}};
  std::optional<Duration> wait = 40ms;
  std::array<float, 2> at{1.5F, std::numeric_limits<float>::infinity()};
  std::uint64_t id = std::numeric_limits<std::uint64_t>::max();
};

Json route_json() {
  return Json::parse(
      R"({"name": "quay", "first": {"level": -1, "open": true}, "wait": "40ms", "at": [1.5, "inf"],
                         "stops": [{"level": -1, "open": true}], "id": 18446744073709551615})");
}

TEST(Json, ConvertsBothWays) {
  EXPECT_EQ(to_json(schema_of<Route>(), to_bytes(Route{})), route_json());
  EXPECT_EQ(from_json(schema_of<Route>(), route_json()), to_bytes(Route{}));
}

TEST(Json, AStringThatIsNotUnicodeKeepsItsBytes) {
  const Schema schema = schema_of<std::string>();
  EXPECT_EQ(to_json(schema, to_bytes(std::string{"kaj \xC3\xA5"})), "kaj \xC3\xA5");
  const Bytes latin = to_bytes(std::string{"kaj \xE5"});
  EXPECT_EQ(to_json(schema, latin).dump(), "[107,97,106,32,229]");
  EXPECT_EQ(from_json(schema, to_json(schema, latin)), latin);
  EXPECT_THROW(from_json(schema, Json::parse("[1, 2]")), Error);
}

TEST(Json, OverlaysDefaultsAtAnyDepth) {
  const Json given = Json::parse(R"({"first": {"open": false}, "stops": [], "id": 3})");
  EXPECT_EQ(from_json(schema_of<Route>(), given, to_bytes(Route{})),
            to_bytes(Route{.first = {.open = false}, .stops = {}, .id = 3}));
}

TEST(Json, TakesTheLargestFloatInItsShortestSpelling) {
  EXPECT_EQ(from_json(schema_of<float>(), Json::parse("3.4028235e38")),
            to_bytes(std::numeric_limits<float>::max()));
  EXPECT_THROW(from_json(schema_of<float>(), Json::parse("3.4028236e38")), Error);
}

TEST(Json, ErrorsNameTheField) {
  for (const auto& [patch, error] : std::initializer_list<std::pair<const char*, const char*>>{
           {R"({"stops": [{"level": 128, "open": true}]})",
            "field 'stops[0].level': expected a whole number from -128 to 127, got 128"},
           {R"({"id": -1})", "field 'id': expected a whole number from 0"},
           {R"({"id": 1.5})", "got 1.5"},
           {R"({"id": 1e17})", "got 1e+17"},
           {R"({"id": "n/a"})", R"(got a string, "n/a")"},
           {R"({"first": {"opne": true}})", "field 'first': unknown field 'opne' (known: level, open)"},
           {R"({"first": {"open": 1}})", "field 'first.open': expected true or false"},
           {R"({"name": null})", "field 'name': it is missing"},
           {R"({"wait": 40})", "field 'wait': expected a duration"},
           {R"({"wait": "soon"})", "field 'wait': "},
           {R"({"at": [1]})", "field 'at': expected 2 items, got 1"},
           {R"({"at": [1, 1e39]})", "field 'at[1]': expected a number no larger than"}}) {
    Json value = route_json();
    value.merge_patch(Json::parse(patch));
    EXPECT_THAT([&] { from_json(schema_of<Route>(), value); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(error)));
  }
}

template <class Failure, class Attempt>
bool succeeds(Attempt attempt) {
  try {
    attempt();
    return true;
  } catch (const Failure&) {
    return false;
  }
}

TEST(Conforms, AgreesWithTheDecodersOnDamagedValues) {
  const Schema schema = schema_of<Route>();
  std::mt19937 random{1};
  std::array<int, 2> verdicts{};
  for (int round = 0; round < 5'000; ++round) {
    Bytes bytes = to_bytes(Route{});
    bytes[random() % bytes.size()] = static_cast<std::uint8_t>(random() % 2 == 0 ? random() : random() % 3);
    if (random() % 4 == 0) bytes.resize(random() % (bytes.size() + 4), 0);
    const bool valid = succeeds<DecodeError>([&] { from_bytes<Route>(bytes); });
    ASSERT_EQ(conforms(schema, bytes), valid);
    ASSERT_EQ(succeeds<Error>([&] { to_json(schema, bytes); }), valid);
    ++verdicts[valid ? 1 : 0];
  }
  EXPECT_THAT(verdicts, testing::Each(testing::Gt(1'000)));
}

}  // namespace
}  // namespace tw::module

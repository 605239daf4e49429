#include "module/json.hpp"

#include <gmock/gmock.h>

#include <random>

#include "base/error.hpp"
#include "base/growth.hpp"
#include "module/conform.hpp"
#include "tagwarden/facts.hpp"
#include "tagwarden/message.hpp"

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
    const bool is_of_some_version = succeeds<DecodeError>([&] { from_message<Route>(bytes); });
    ASSERT_EQ(may_be_of_later_version(schema, bytes), is_of_some_version && !valid);
    ASSERT_EQ(succeeds<Error>([&] { to_json(schema, bytes); }), is_of_some_version);
    ++verdicts[valid ? 1 : 0];
  }
  EXPECT_THAT(verdicts, testing::Each(testing::Gt(1'000)));
}

struct First {
  std::optional<bool> early;
  Stop stop;
};
struct Second {
  std::optional<bool> early;
  Stop stop;
  std::optional<std::int8_t> wind = 5;
};
struct Third {
  std::optional<bool> early;
  Stop stop;
  std::optional<std::int8_t> wind;
  std::optional<Stop> next;
};

TEST(Conforms, TakesEachEarlierVersionAndNothingElse) {
  const Schema schema = schema_of<Third>();
  std::mt19937 random{1};
  std::array<int, 3> versions{};
  for (int round = 0; round < 20'000; ++round) {
    Bytes bytes(random() % 11);
    for (std::uint8_t& byte : bytes) byte = random() % 8 == 0 ? 2 : random() % 2;
    const std::array is{succeeds<DecodeError>([&] { from_bytes<First>(bytes); }),
                        succeeds<DecodeError>([&] { from_bytes<Second>(bytes); }),
                        succeeds<DecodeError>([&] { from_bytes<Third>(bytes); })};
    ASSERT_EQ(conforms(schema, bytes), is[0] || is[1] || is[2]);
    ASSERT_EQ(extent_of(schema, bytes).has_value(),
              succeeds<DecodeError>([&] { from_message<Third>(bytes); }));
    if (!conforms(schema, bytes)) continue;
    ++versions.at(std::ranges::find(is, true) - is.begin());
    const auto all = from_message<Third>(bytes);
    ASSERT_EQ(from_message<Second>(bytes).wind, all.wind);
    ASSERT_EQ(to_bytes(from_message<First>(bytes)), to_bytes(First{all.early, all.stop}));
    ASSERT_EQ(to_json(schema, bytes), to_json(schema, to_bytes(all)));
    ASSERT_EQ(to_json(schema_of<First>(), bytes).size(), 2);
    ASSERT_TRUE(!is[0] || (!all.wind && !all.next));
  }
  EXPECT_THAT(versions, testing::Each(testing::Gt(200)));
}

enum class Lamp : std::int8_t { off = -1, amber, green };

struct Signal {
  std::vector<std::optional<Lamp>> lamps;
  std::optional<Lamp> next;
  std::int8_t plain = 0;
};

Facts facts_of_signal() {
  Facts facts;
  detail::add_facts<Signal>(facts, "in");
  return facts;
}

TEST(JsonNames, StandForEnumsOnlyAndNullsLeaveOnlyFields) {
  const Schema schema = schema_of<Signal>();
  Enumerators names{facts_of_signal(), facts_of_signal};
  const auto value = nlohmann::json::parse(R"({"lamps": ["off", null, "green", 9], "plain": 1})");
  const Bytes bytes = from_json(schema, value, &names);
  EXPECT_EQ(to_json(schema, bytes).dump(), R"({"lamps":[-1,null,1,9],"next":null,"plain":1})");
  EXPECT_EQ(to_json(schema, bytes, {&names, false}), value);
  EXPECT_THROW(from_json(schema, nlohmann::json::parse(R"({"lamps": [], "plain": "green"})"), &names), Error);
}

TEST(JsonNames, ThatNewCodeAddsAreAskedFor) {
  Facts earlier = facts_of_signal();
  std::erase_if(earlier, [](const Fact& fact) { return fact.subject.ends_with("green"); });
  Enumerators names{earlier, facts_of_signal};
  EXPECT_EQ(names.names_in(".next[]").size(), 2U);
  EXPECT_EQ(names.number_of(".next[]", "green"), 1);
}

struct Short {
  std::uint8_t box;
};

struct Long {
  std::uint8_t box;
  std::optional<std::uint8_t> weight;
};

class JsonFields : public testing::Test {
 protected:
  Bytes read(const nlohmann::json& value,
             Enumerators::Clock::time_point came_by = Enumerators::Clock::now()) {
    return from_wider_json(
        schema_of<Short>(), value, [](const std::string&) {}, &names_, came_by);
  }

  void add_weight() { table_ = field_facts(schema_of<Long>(), "in"); }

  Facts table_;
  bool is_in_reach_ = true;
  int questions_ = 0;
  Enumerators names_{{},
                     [] { return Facts{}; },
                     [this] {
                       if (!is_in_reach_) throw std::runtime_error("out of reach");
                       ++questions_;
                       return table_;
                     }};
};

TEST_F(JsonFields, AreNotPassedOverWithoutAnAnswer) {
  add_weight();
  is_in_reach_ = false;
  EXPECT_THROW(read({{"box", 1}, {"weight", 9}}), std::runtime_error);
  EXPECT_THROW(to_json(schema_of<Short>(), to_bytes(Long{1, 9}), {.fields = &names_}), std::runtime_error);
  is_in_reach_ = true;
  EXPECT_EQ(read({{"box", 1}, {"weight", 9}}), to_bytes(Long{1, 9}));
}

TEST_F(JsonFields, AreFoundAfterManyStrayKeysWhichCostOneQuestion) {
  const auto came_by = Enumerators::Clock::now();
  for (int key = 0; key < 100; ++key) read({{"box", 1}, {std::to_string(key), 0}}, came_by);
  EXPECT_EQ(read({{"box", 1}, {"0", 0}}), to_bytes(Short{1}));
  EXPECT_EQ(questions_, 1);
  add_weight();
  EXPECT_EQ(read({{"box", 1}, {"weight", 9}}), to_bytes(Long{1, 9}));
}

TEST(AnyJsonField, ShowsTextThatIsNoJsonAsAString) {
  const auto shown = [](const std::string& text) {
    return to_json(schema_of<AnyJson>(), to_bytes(AnyJson{text}));
  };
  EXPECT_EQ(shown("[1, 2]"), nlohmann::json::array({1, 2}));
  for (const std::string& text :
       {std::string{"[1,"}, std::string{"1\0x", 3}, std::string(9'999, '[') + std::string(9'999, ']')})
    EXPECT_EQ(shown(text), text);
}

}  // namespace
}  // namespace tw::module

#include "config/json_input.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/json.hpp"
#include "module/json.hpp"
#include "tagwarden/codec.hpp"
#include "tagwarden/describe.hpp"

namespace tw::config {
namespace {

TEST(JsonInput, RefusesAFieldThatIsGivenTwice) {
  EXPECT_EQ(parse_json(R"({"a": {"a": 1}, "b": [{"a": 2}, {"a": 3}]})")["b"][1]["a"], 3);
  EXPECT_THAT([] { parse_json(R"({"amount": 1, "note": {}, "amount": 2})"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("\"amount\" is given twice")));
}

TEST(JsonInput, AnyJsonKeepsEveryDigitBothWays) {
  const Schema schema = schema_of<AnyJson>();
  for (const char* text : {"89445001021983048261", "-100000000000000000000", "0.1234567890123456789",
                           "1e-400", R"({"a":[1,2.5,{},9007199254740993.0],"b":"x"})"}) {
    const Bytes saved = module::from_json(schema, parse_json(text));
    EXPECT_EQ(from_bytes<AnyJson>(saved).text, text);
    EXPECT_EQ(json_line(nlohmann::ordered_json(module::to_json(schema, to_bytes(AnyJson{text})))), text);
  }
  EXPECT_EQ(json_indented(parse_json(R"({"a":[1e-400,[2]]})")),
            "{\n  \"a\": [\n    1e-400,\n    [\n      2\n    ]\n  ]\n}");
}

TEST(JsonInput, ALongNumberIsRoundedForAFloatAndRefusedForAnInteger) {
  const nlohmann::json nearly = parse_json("3.00000000000000000001");
  EXPECT_EQ(module::from_json(schema_of<double>(), nearly), to_bytes(3.0));
  EXPECT_THAT([&] { module::from_json(schema_of<int>(), nearly); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("got 3.00000000000000000001")));
}

// In quadratic time this would outlast the test's limit.
TEST(JsonInput, ReadsAMillionObjects) {
  std::string text = "[{}";
  for (int i = 1; i < 1'000'000; ++i) text += ",{}";
  EXPECT_EQ(parse_json(text + "]").size(), 1'000'000);
}

}  // namespace
}  // namespace tw::config

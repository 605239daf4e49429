#include "config/json_input.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace tw::config {
namespace {

TEST(JsonInput, RefusesAFieldThatIsGivenTwice) {
  EXPECT_EQ(parse_json(R"({"a": {"a": 1}, "b": [{"a": 2}, {"a": 3}]})")["b"][1]["a"], 3);
  EXPECT_THAT([] { parse_json(R"({"amount": 1, "note": {}, "amount": 2})"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("\"amount\" is given twice")));
}

// In quadratic time this would outlast the test's limit.
TEST(JsonInput, ReadsAMillionObjects) {
  std::string text = "[{}";
  for (int i = 1; i < 1'000'000; ++i) text += ",{}";
  EXPECT_EQ(parse_json(text + "]").size(), 1'000'000);
}

}  // namespace
}  // namespace tw::config

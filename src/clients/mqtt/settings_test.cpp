#include "mqtt/settings.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "mqtt/payload.hpp"
#include "tagwarden/describe.hpp"

namespace tw::mqtt {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

Settings parse(const std::string& broker, const std::string& routes = "[[in]]\ntopic = 'a'\nport = 'gate'") {
  return parse_settings("[broker]\nclient_id = 'quay'\n" + broker + "\n" + routes, "bridge.toml");
}

TEST(Settings, TlsIsTheDefaultBeyondLoopback) {
  EXPECT_FALSE(parse("host = '127.0.0.1'").broker.tls);
  EXPECT_EQ(parse("host = 'localhost'").broker.port, 1883);
  EXPECT_TRUE(parse("host = 'broker.example'").broker.tls);
  EXPECT_EQ(parse("host = 'broker.example'").broker.port, 8883);
  EXPECT_FALSE(parse("host = 'broker.example'\ntls = false").broker.tls);
}

TEST(Settings, ListsEveryProblem) {
  EXPECT_THAT(
      [] {
        parse("hots = 'x'\nca_file = 'absent.pem'",
              "[[in]]\ntopic = 'a/x{}'\nport = 'g'\nformat = 'jsno'\n"
              "[[out]]\ntopic = 'a/#'\ndurable = 'd'\ndeadline = '1s'");
      },
      ThrowsMessage<Error>(AllOf(HasSubstr("\"host\" is missing"), HasSubstr("no file absent.pem"),
                                 HasSubstr("a whole level"), HasSubstr("expected json"),
                                 HasSubstr("takes no + or #"), HasSubstr("or else a durable"))));
}

TEST(Topics, AMembersKeyStandsInThem) {
  EXPECT_EQ(topic_for("agv/{}/state", "pose[AGV-007]"), "agv/AGV-007/state");
  EXPECT_EQ(topic_for("agv/{}/order", "guard[Kran Süd 1.2].brakes[3]"), "agv/Kran Süd 1.2/order");
}

struct Frame {
  std::vector<std::uint8_t> bytes;
};

TEST(Payload, JsonMayHaveZeroBytesOnlyAtItsEnd) {
  const auto read = [](const Bytes& payload) {
    return from_bytes<std::int64_t>(*read_payload({}, schema_of<std::int64_t>(), payload).value);
  };
  EXPECT_EQ(read({'7', '7', 0, 0}), 77);
  EXPECT_THAT([&] { read({'1', 0, '2', 0}); }, ThrowsMessage<Error>(HasSubstr("a zero byte")));
  EXPECT_THROW(read({0}), Error);
}

TEST(Settings, AnIdMustFitItsRoute) {
  const auto refusal = [](const char* cause) { return ThrowsMessage<Error>(HasSubstr(cause)); };
  const auto with = [](const std::string& lines) {
    return [=] { return parse("host = 'x'", "[[in]]\ntopic = 'a'\nport = 'gate'\n" + lines); };
  };
  EXPECT_THAT(with("id = 'n'\nat_least_once = true"), refusal("exactly once"));
  EXPECT_THAT(with("id = 'n'\nformat = 'raw'"), refusal("only JSON has fields"));
  EXPECT_EQ(with("id = '.'\nformat = 'raw'")().in[0].id, whole_payload);
}

struct Weight {
  std::int64_t kg = 0;
};

TEST(Payload, ItMustHaveItsRoutesId) {
  const auto fits = [](const char* id, std::string_view text) {
    try {
      return read_payload({.id = id}, schema_of<Weight>(), Bytes{text.begin(), text.end()}).value.has_value();
    } catch (const Error&) {
      return false;
    }
  };
  EXPECT_TRUE(fits("n", R"({"kg": 1, "n": 0})"));
  EXPECT_TRUE(fits("head.n", R"({"kg": 1, "head": {"n": "x"}})"));
  EXPECT_TRUE(fits("head.n", R"({"kg": 1, "head.n": "x"})"));
  EXPECT_TRUE(fits(".", R"({"kg": 1})"));
  EXPECT_FALSE(fits("n", R"({"kg": 1})"));
  EXPECT_FALSE(fits("n", R"({"kg": 1, "n": null})"));
  EXPECT_FALSE(fits("head.n", R"({"kg": 1, "head": 7, "n": 1})"));
}

TEST(Payload, RawBytesPassUnchanged) {
  const Source source{.name = "camera", .schema = std::make_shared<Schema>(schema_of<Frame>())};
  check_format(Format::raw, *source.schema, source.name);
  const Bytes value = *read_payload({.format = Format::raw}, *source.schema, Bytes{0, 255, 7}).value;
  EXPECT_THAT(from_bytes<Frame>(value).bytes, testing::ElementsAre(0, 255, 7));
  EXPECT_EQ(write_payload(Format::raw, {&source, {}, value}, {}), std::string("\0\xFF\7", 3));
}

}  // namespace
}  // namespace tw::mqtt

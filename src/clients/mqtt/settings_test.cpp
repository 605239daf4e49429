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
    return from_bytes<std::int64_t>(*read_payload(Format::json, schema_of<std::int64_t>(), payload).value);
  };
  EXPECT_EQ(read({'7', '7', 0, 0}), 77);
  EXPECT_THAT([&] { read({'1', 0, '2', 0}); }, ThrowsMessage<Error>(HasSubstr("a zero byte")));
  EXPECT_THROW(read({0}), Error);
}

TEST(Payload, RawBytesPassUnchanged) {
  const Source source{.name = "camera", .schema = std::make_shared<Schema>(schema_of<Frame>())};
  check_format(Format::raw, *source.schema, source.name);
  const Bytes value = *read_payload(Format::raw, *source.schema, Bytes{0, 255, 7}).value;
  EXPECT_THAT(from_bytes<Frame>(value).bytes, testing::ElementsAre(0, 255, 7));
  EXPECT_EQ(write_payload(Format::raw, {&source, {}, value}, {}), std::string("\0\xFF\7", 3));
}

}  // namespace
}  // namespace tw::mqtt

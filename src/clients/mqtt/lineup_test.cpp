#include "mqtt/lineup.hpp"

#include <gmock/gmock.h>

#include "tagwarden/describe.hpp"

namespace tw::mqtt {
namespace {

class LineupTest : public testing::Test {
 protected:
  /// Each letter is a payload. The packets count on from those before.
  void add(const char* topic, std::string_view letters, std::size_t stored) {
    std::deque<Message> messages;
    for (const char letter : letters)
      messages.push_back({topic, {static_cast<std::uint8_t>(letter)}, ++packet_});
    lineup_.add(std::move(messages), stored);
  }

  std::size_t reconnect() {
    lineup_.end_connection();
    return lineup_.leave_to_broker().size();
  }

  /// Each payload, with the packet that is acknowledged for it.
  std::string round() {
    std::string text;
    for (const Message& message : lineup_.take_round())
      text += static_cast<char>(message.payload[0]) + std::to_string(message.packet);
    return text;
  }

  const std::vector<InRoute> routes_{{.topic = "id", .port = "gate", .id = "."},
                                     {.topic = "plain", .port = "gate", .at_least_once = true}};
  const Routing routing_{routes_, [](const std::string& name) {
                           const RawPort port{.name = name,
                                              .schema = std::make_shared<Schema>(schema_of<int>())};
                           return std::vector<client::FoundPort>{{.port = port, .is_ingress = true}};
                         }};
  Lineup lineup_{routing_};
  std::uint16_t packet_ = 0;
};

TEST_F(LineupTest, ResendsTakeTheirStraysPlacesAndAreAcknowledgedInTheirOrder) {
  add("id", "bcd", 2);
  reconnect();
  add("id", "abce", 4);
  EXPECT_EQ(round(), "a4b5c6d0e7");
}

TEST_F(LineupTest, WithoutAnIdOnlyWhatTheBrokerMayLackIsKept) {
  add("plain", "aab", 2);
  reconnect();
  add("plain", "aab", 3);
  EXPECT_EQ(round(), "b0a4a5b6");
}

TEST_F(LineupTest, AllAreKeptIfTheSessionIsLost) {
  add("plain", "aab", 3);
  lineup_.end_connection();
  lineup_.give_up_on_broker();
  reconnect();
  EXPECT_EQ(round(), "a0a0b0");
}

TEST_F(LineupTest, MoreStraysThanAPortKeepsIdsForAreLeftToTheBroker) {
  add("id", std::string(40'000, 'a'), 39'990);
  EXPECT_EQ(reconnect(), 10);
  EXPECT_TRUE(lineup_.empty());
}

}  // namespace
}  // namespace tw::mqtt

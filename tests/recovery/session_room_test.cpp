// A client that never closes its sessions runs out of room, and nobody else does.

#include <gmock/gmock.h>

#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"
#include "shard/serve/session_shares.hpp"

namespace tw::recovery {
namespace {

using shard::SessionShares;

constexpr std::uint32_t meters = 1024;

protocol::Permit permit_of(const std::string& holder) {
  return {.holder = holder, .ports = {.all = true}, .sessions = {"*"}, .publishes = true};
}

class SessionRoom : public testing::Test {
 protected:
  SessionRoom() {
    relay_.run_until(100ms);
    connect();
  }

  void connect() {
    client_ = relay_.connect(shard_, relay_.leader_of(shard_).value(), [this](const auto& reply) {
      if (reply) replies_.push_back(*reply);
    });
  }

  /// Sends an empty item to each of the first ports.
  void use(const protocol::Permit& permit, const std::string& session, std::uint32_t ports,
           std::uint64_t first_number = 1) {
    std::vector<protocol::PublishItem> items;
    items.reserve(ports);
    for (std::uint32_t port = 0; port < ports; ++port) items.push_back({.federate = ports_.at(port)});
    relay_.request(client_, protocol::OpenSession{session}, permit);
    relay_.request(client_, protocol::publish_of(first_number, items), permit);
  }

  /// Since the last call. A refusal is final, and names the way out.
  std::size_t refusals() {
    relay_.run_for(1s);
    EXPECT_FALSE(replies_.empty());
    return std::ranges::count_if(std::exchange(replies_, {}), [](const protocol::Reply& reply) {
      const auto* refused = std::get_if<protocol::Refused>(&reply);
      if (refused == nullptr) return false;
      EXPECT_FALSE(refused->temporary);
      EXPECT_THAT(refused->reason, testing::HasSubstr("close_session()"));
      return true;
    });
  }

  void expect_only_the_hoarder_to_be_refused() {
    ASSERT_EQ(refusals(), 0U);
    relay_.kill(relay_.leader_of(shard_).value());
    relay_.run_for(2s);
    connect();
    use(hoarder_, "more", 1);
    EXPECT_EQ(refusals(), 1U);
    relay_.request(client_, protocol::OpenSession{"more"}, hoarder_);
    relay_.request(client_, protocol::ListShards{{1}}, hoarder_);
    EXPECT_EQ(refusals(), 1U);

    use(hoarder_, fmt::format("~{:032x}", 1), meters);
    use(hoarder_, "run-0", 2, 1);
    use(other_, "other", meters);
    EXPECT_EQ(refusals(), 0U);
    relay_.request(client_, protocol::CloseSession{}, other_);
    relay_.request(client_, protocol::OpenSession{"run-0"}, hoarder_);
    relay_.request(client_, protocol::CloseSession{}, hoarder_);
    use(hoarder_, "more", 1);
    EXPECT_EQ(refusals(), 0U);
  }

  std::vector<std::uint32_t> find_meters() {
    std::vector<std::uint32_t> found;
    found.reserve(meters);
    for (std::uint32_t meter = 0; meter < meters; ++meter)
      found.push_back(relay_.find(fmt::format("meter[{}]", meter)).federate);
    return found;
  }

  const protocol::Permit hoarder_ = permit_of("client-hoarder");
  const protocol::Permit other_ = permit_of("client-other");
  Relay relay_{fmt::format(R"(
                 ingress.meter = {{ count = {0}, tags = "client" }}
                 federate.adder = {{ type = "Adder", count = {0} }}
                 connect = [{{ from = "meter", to = "adder.count" }}]
                 together = [{{ federates = ["meter", "adder"] }}])",
                           meters),
               catalog_of<Adder>(), 3};
  ShardId shard_ = relay_.find("meter[0]").shard;
  std::vector<std::uint32_t> ports_ = find_meters();
  shard::ClientId client_ = 0;
  std::vector<protocol::Reply> replies_;
};

TEST_F(SessionRoom, APublishIsLoggedUnderTheSessionsNumberAndNotItsName) {
  const protocol::Permit permit = permit_of("meter");
  use(permit, "readings", 3);
  ASSERT_EQ(refusals(), 0U);
  const auto openings = relay_.records<history::Session>(shard_);
  const auto publishes = relay_.records<history::Published>(shard_);
  ASSERT_EQ(openings.size(), 1U);
  ASSERT_EQ(publishes.size(), 1U);
  EXPECT_EQ(publishes[0].session, openings[0].number);
  EXPECT_EQ(publishes[0].items, 3U);
}

TEST_F(SessionRoom, ForNames) {
  for (std::size_t run = 0; run < SessionShares::max_sessions; ++run)
    use(hoarder_, fmt::format("run-{}", run), 1);
  expect_only_the_hoarder_to_be_refused();
}

TEST_F(SessionRoom, ForPorts) {
  for (std::size_t run = 0; run < SessionShares::max_places / meters; ++run)
    use(hoarder_, fmt::format("run-{}", run), meters);
  use(hoarder_, "run-1", meters, meters + 1);
  expect_only_the_hoarder_to_be_refused();
}

TEST(SessionShares, WhatAnEarlierReleaseLeftBeyondTheLimitShutsNobodyOut) {
  SessionShares shares;
  const history::Session old{.name = "old", .ports = std::vector<history::PortCount>(meters)};
  for (std::size_t each = 0; each < 3 * SessionShares::max_places / meters; ++each) shares.add(old);
  EXPECT_EQ(shares.room_for("client-new").places, SessionShares::max_places / 2);
}

}  // namespace
}  // namespace tw::recovery

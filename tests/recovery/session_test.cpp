#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"
#include "shard/serve/session_shares.hpp"

namespace tw::recovery {
namespace {

TEST(Session, APublisherThatWasReplacedCannotComeBackEvenAfterAFailover) {
  Relay relay{3};
  relay.run_until(100ms);
  const ShardId shard = relay.find("adder").shard;
  const auto opens = [&](std::uint64_t holder, bool resuming) {
    const auto reply = relay.ask(shard, protocol::OpenSession{"gate", holder, resuming});
    return std::holds_alternative<protocol::SessionOpened>(reply.value());
  };
  EXPECT_TRUE(opens(1, false));
  EXPECT_TRUE(opens(1, true));
  EXPECT_TRUE(opens(2, false));
  relay.run_for(500ms);
  relay.kill(relay.home_of("adder"));
  relay.run_for(200ms);
  EXPECT_FALSE(opens(1, true));
  EXPECT_TRUE(opens(2, true));
}

TEST(Session, AResendCountsOnlyWithTheFirstOpeningOfItsTerm) {
  Relay relay{
      3, "[ingress.gate]\n[federate.till]\ntype = 'Adder'\n[[connect]]\nfrom = 'gate'\nto = 'till.count'\n"};
  relay.run_until(100ms);
  const auto [shard, port] = relay.find("gate");
  const auto name = [](std::uint64_t holder) { return fmt::format("~{:032x}", holder); };
  const auto saved_by = [&, shard = shard](std::uint64_t holder) {
    const auto reply = relay.ask(shard, protocol::OpenSession{name(holder), holder});
    return std::get<protocol::SessionOpened>(reply.value()).saved;
  };
  for (const std::uint64_t holder : {1, 2, 3}) ASSERT_EQ(saved_by(holder), 0U);
  relay.run_for(1s);
  const Term old_term = relay.status_of("gate").term;
  relay.kill(relay.home_of("gate"));
  relay.run_for(3s);
  const Term term = relay.status_of("gate").term;
  ASSERT_EQ(saved_by(3), 0U);

  const Bytes value = to_bytes(std::uint64_t{7});
  protocol::Publish one{1, 1};
  protocol::put_item(one.items, {.federate = port, .payload = value});
  for (const std::uint64_t holder : {1, 2, 3}) {
    const auto connection = relay.connect(shard, relay.leader_of(shard).value(), [](const auto&) {});
    relay.request(connection, protocol::OpenSession{name(holder), holder, true});
    relay.request(connection, protocol::Resend{holder == 2 ? old_term : term, one});
  }
  relay.run_for(500ms);
  EXPECT_EQ(saved_by(1), 1U);
  EXPECT_EQ(saved_by(2), 0U);
  EXPECT_EQ(saved_by(3), 0U);
}

TEST(Session, ThoseThatCrashedPublishersLeftBehindMakeRoomForNewOnes) {
  Relay relay{1};
  relay.run_until(100ms);
  const ShardId shard = relay.find("adder").shard;
  const auto name = [](std::size_t number) { return fmt::format("~{:032x}", number); };
  const auto connect = [&] {
    return relay.connect(shard, relay.leader_of(shard).value(), [](const auto&) {});
  };
  relay.request(connect(), protocol::OpenSession{name(0)});
  const auto crashing = connect();
  for (std::size_t number = 1; number < shard::SessionShares::max_sessions; ++number)
    relay.request(crashing, protocol::OpenSession{name(number)});
  relay.run_for(1s);

  const auto opens = [&](const std::string& session, bool resuming) {
    const auto reply = relay.ask(shard, protocol::OpenSession{session, 0, resuming});
    return std::holds_alternative<protocol::SessionOpened>(reply.value());
  };
  EXPECT_TRUE(opens("gate", false));
  EXPECT_TRUE(opens(name(0), true));
  EXPECT_FALSE(opens(name(1), true));
}

TEST(DurableSubscriber, ALeaderThatCannotCommitDoesNotSayWhereItResumes) {
  Relay relay{3, "[subscriber.books]\nfrom = \"adder.sum\"\n"};
  relay.run_until(100ms);
  const auto is_told = [&] {
    const auto reply = relay.ask(relay.find("adder").shard, protocol::Subscribe{.durable = "books"});
    return std::holds_alternative<protocol::Subscribed>(reply.value());
  };
  EXPECT_TRUE(is_told());
  relay.isolate(relay.home_of("adder"));
  EXPECT_FALSE(is_told());
}

}  // namespace
}  // namespace tw::recovery

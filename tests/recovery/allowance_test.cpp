// A reader that stays away costs either its own oldest messages or the shard's time, as the file says.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery::allowances {
namespace {

constexpr std::uint64_t kibibyte = 1024;
constexpr std::uint64_t bytes_per_scan = 500 + 16 + 72;

struct Brake : Federate {
  struct State {};
  Input<std::string> scan{this, "scan"};
  static inline std::set<Time> decided;

  void declare(Reactions<State>& react) const {
    react.on(scan).run([](const Event<std::string>& event) { decided.insert(event.tag.time); });
  }
};

struct Archive : Sink {
  Input<std::string> scan{this, "scan"};
  static inline bool is_away = false;
  static inline std::set<Time> kept;
  static inline MessageGap missed;

  void declare(Deliveries& deliver) const {
    deliver.on(scan, [](const Delivery<std::string>& got) {
      if (is_away) throw std::runtime_error("it is away");
      kept.insert(got.tag.time);
      missed.add(got.gap);
    });
  }
};

std::string subscriber(std::string_view allowance) {
  return fmt::format("[subscriber.books]\nfrom = \"lidar.chatter\"\n{}\n", allowance);
}

/// A lidar writes 500 bytes every 10 ms for a brake, and for some other reader.
struct Quay : Relay {
  explicit Quay(const std::string& reader)
      : Relay{R"(retention = { replay_window = "200ms", quota = "1MiB" }
                 federate.lidar.type = "Counter"
                 federate.brake = { type = "Brake", maxwait = "20ms" }
                 [[together]]
                 federates = ["lidar", "brake"]
                 [[connect]]
                 from = "lidar.chatter"
                 to = "brake.scan"
                 )" +
                  reader,
              catalog_of<Counter, Brake, Archive>(), 3} {
    Brake::decided.clear();
    Archive::kept.clear();
    Archive::missed = {};
    Archive::is_away = false;
  }

  void fail_over() {
    kill(leader_of(find("lidar").shard).value());
    run_for(1s);
    start_all();
    run_for(2s);
  }

  /// For a second, as the subscriber.
  void read(bool acknowledges) {
    const ShardId shard = find("lidar").shard;
    shard::ClientId client = 0;
    client = connect(shard, leader_of(shard).value(), [&](const std::optional<protocol::Reply>& reply) {
      if (!reply) return;
      if (const auto* skipped = std::get_if<protocol::Skipped>(&*reply)) gaps.push_back(skipped->lost);
      const auto* got = std::get_if<protocol::Messages>(&*reply);
      if (got == nullptr) return;
      for (const protocol::Message& message : got->messages) tags.push_back(message.tag.time);
      if (acknowledges) request(client, protocol::Acknowledge{got->after});
    });
    gaps.clear();
    tags.clear();
    request(client, protocol::Subscribe{.durable = "books"});
    run_for(1s);
    disconnect(client);
  }

  void expect_every_decision() {
    EXPECT_EQ(status_of("brake").hold, protocol::Hold::free);
    EXPECT_GE(std::ssize(Brake::decided), now() / 10ms - 2);
  }

  void expect_no_violation() {
    ASSERT_TRUE(stop_at({now() + 100ms}));
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
  }

  std::vector<MessageGap> gaps;
  std::vector<Time> tags;
};

TEST(Allowance, ASubscriberThatAllowsAGapKeepsItsNewestMessagesThroughFailovers) {
  Quay quay{subscriber("when_full = 'gap'\nallowance = '256KiB'")};
  quay.run_until(3s);
  for (int round = 0; round < 12; ++round) {
    quay.fail_over();
    EXPECT_LT(quay.status_of("brake").stored_bytes, 512 * kibibyte);
  }
  quay.expect_every_decision();
  const Time back = quay.now();
  quay.read(true);
  ASSERT_EQ(quay.gaps.size(), 1U);
  const MessageGap gap = quay.gaps[0];
  EXPECT_EQ(gap.first, Tag{});
  EXPECT_EQ(gap.messages, static_cast<std::uint64_t>(gap.last.time / 10ms + 1));
  for (Time due = gap.last.time; const Time tag : quay.tags) ASSERT_EQ(tag, due += 10ms);
  EXPECT_GT((back - gap.last.time) / 10ms * bytes_per_scan, 240 * kibibyte);
  quay.read(true);
  EXPECT_THAT(quay.gaps, testing::IsEmpty());
  quay.expect_no_violation();
}

TEST(Allowance, ByDefaultItIsHalfOfTheRoom) {
  Quay quay{subscriber("when_full = 'gap'")};
  quay.run_until(8s);
  quay.read(false);
  EXPECT_THAT(quay.gaps, testing::IsEmpty());
  for (; quay.now() < 60s; quay.run_for(250ms))
    ASSERT_LT(quay.status_of("brake").stored_bytes, 1024 * kibibyte);
  quay.expect_every_decision();
  EXPECT_GT(quay.status_of("brake").backlogs.at(0).dropped, 4000U);
  quay.expect_no_violation();
}

TEST(Allowance, AGapIsToldAgainUntilItIsAcknowledged) {
  Quay quay{subscriber("when_full = 'gap'\nallowance = '256KiB'")};
  quay.run_until(10s);
  quay.read(false);
  quay.fail_over();
  quay.read(false);
  ASSERT_EQ(quay.gaps.size(), 1U);
  EXPECT_EQ(quay.gaps[0].first, Tag{});
}

TEST(Allowance, OneThatAllowsNoGapPausesTheShardOnceItIsSpentAndLosesNothing) {
  Quay quay{subscriber("when_full = 'stop'\nallowance = '256KiB'")};
  quay.run_until(4s);
  quay.expect_every_decision();
  quay.run_until(10s);
  const protocol::ShardStatus held = quay.status_of("brake");
  EXPECT_EQ(held.hold, protocol::Hold::quota);
  EXPECT_LT(held.furthest.time, 6s);
  quay.fail_over();
  quay.fail_over();
  EXPECT_EQ(quay.status_of("brake").furthest.time, held.furthest.time);
  quay.read(true);
  EXPECT_THAT(quay.gaps, testing::IsEmpty());
  ASSERT_GT(quay.tags.size(), 600U);
  for (Time due = -10ms; const Time tag : quay.tags) ASSERT_EQ(tag, due += 10ms);
  quay.read(true);
  quay.expect_every_decision();
  quay.expect_no_violation();
}

TEST(Allowance, ASinkIsToldOfItsGapWithItsNextMessage) {
  Quay quay{R"([[connect]]
               from = "lidar.chatter"
               to = "archive.scan"
               [federate.archive]
               type = "Archive"
               when_full = "gap"
               allowance = "128KiB")"};
  quay.run_until(1s);
  Archive::is_away = true;
  quay.run_until(20s);
  quay.kill(quay.leader_of(quay.find("archive").shard).value());
  quay.run_until(21s);
  quay.start_all();
  quay.run_until(40s);
  EXPECT_LT(quay.status_of("archive").stored_bytes, 512 * kibibyte);
  quay.expect_every_decision();
  Archive::is_away = false;
  quay.run_until(41s);
  quay.expect_no_violation();
  EXPECT_GT(Archive::missed.messages, 3000U);
  for (const Time tag : Brake::decided)
    ASSERT_NE(Archive::kept.contains(tag),
              Archive::missed.first.time <= tag && tag <= Archive::missed.last.time);
  EXPECT_EQ(Archive::kept.size() + Archive::missed.messages, Brake::decided.size());
}

}  // namespace
}  // namespace tw::recovery::allowances

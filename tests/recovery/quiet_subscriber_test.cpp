// A durable subscriber acknowledges only after a message, however long its output is quiet.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

using testing::ElementsAre;

/// It raises the alarm at 50 ms and at 30 s.
struct Siren : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Output<Duration> alarm{this, "alarm"};
  Output<Duration> beat{this, "beat"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(alarm, beat).run([](Tag now, Writer<Duration> raise, Writer<Duration> pulse) {
      pulse.set(now.time);
      if (now.time == 50ms || now.time == 30s) raise.set(now.time);
    });
  }
};

class QuietSubscriber : public testing::Test {
 protected:
  QuietSubscriber() {
    site.run_until(10ms);
    subscribe();
    site.run_until(200ms);
  }

  void subscribe(std::optional<history::Cursor> from = {}) {
    client = site.connect(0, site.leader_of(0).value(), [this](const std::optional<protocol::Reply>& reply) {
      if (!reply) return;
      refused |= std::holds_alternative<protocol::Refused>(*reply);
      const auto* update = std::get_if<protocol::Messages>(&*reply);
      if (update == nullptr) return;
      for (const protocol::Message& message : update->messages) {
        alarms.push_back(message.tag.time);
        cursor = message.after;
      }
    });
    site.request(client, protocol::Subscribe{.durable = "alarms", .cursor = from});
  }

  void acknowledge() {
    site.request(client, protocol::Acknowledge{cursor});
    site.run_for(50ms);
  }

  void fail_over() {
    const NodeId leader = site.leader_of(0).value();
    site.kill(leader);
    site.run_for(1s);
    site.start(leader);
    site.run_for(2s);
  }

  Relay site{R"(
retention.replay_window = "200ms"
federate.siren = { type = "Siren" }
federate.adder = { type = "Deaf" }
connect = [{ from = "siren.beat", to = "adder.beat" }]
together = [{ federates = ["siren", "adder"] }]
subscriber.alarms = { from = "siren.alarm" }
)",
             catalog(), 3};
  shard::ClientId client = 0;
  history::Cursor cursor;
  std::vector<Time> alarms;
  bool refused = false;

 private:
  struct Deaf : Sink {
    Input<Duration> beat{this, "beat"};
    void declare(Deliveries& deliver) const {
      deliver.on(beat, [](const Delivery<Duration>& /*beat*/) {});
    }
  };
  static abi::Catalog catalog() { return catalog_of<Siren, Deaf>(); }
};

TEST_F(QuietSubscriber, KeepsNothingInTheLogOnceItHasAllItsMessages) {
  acknowledge();
  site.run_until(3s);
  const std::uint64_t early = site.status_of("siren").stored_bytes;
  site.run_until(25s);
  EXPECT_LT(site.status_of("siren").stored_bytes, 2 * early);
  EXPECT_THAT(site.status_of("siren").backlogs, testing::IsEmpty());
  site.run_until(31s);
  EXPECT_THAT(alarms, ElementsAre(50ms, 30s));
}

TEST_F(QuietSubscriber, ComesBackWithACursorThatTheLogHasLeftBehind) {
  acknowledge();
  site.disconnect(client);
  site.run_until(35s);
  fail_over();
  ASSERT_GT(site.history(0).front().index, cursor.index);
  subscribe(cursor);
  site.run_for(1s);
  EXPECT_FALSE(refused);
  EXPECT_THAT(alarms, ElementsAre(50ms, 30s));
}

TEST_F(QuietSubscriber, KeepsAMessageThatItHasNotAcknowledged) {
  site.disconnect(client);
  site.run_until(10s);
  fail_over();
  subscribe();
  site.run_for(1s);
  EXPECT_THAT(alarms, ElementsAre(50ms, 50ms));
}

TEST_F(QuietSubscriber, IsToldIfAMessageThatItAsksForAgainIsGone) {
  acknowledge();
  site.disconnect(client);
  site.run_until(10s);
  subscribe(history::Cursor{cursor.index});
  site.run_for(1s);
  EXPECT_TRUE(refused);
}

TEST_F(QuietSubscriber, IsNotToldSoByALeaderThatCannotCommit) {
  site.run_until(3s);
  site.isolate(site.leader_of(0).value());
  // The next leader never hears of this, and has the message still.
  site.request(client, protocol::Acknowledge{cursor});
  site.request(client, protocol::Subscribe{.durable = "alarms", .cursor = history::Cursor{}});
  site.run_for(100ms);
  EXPECT_FALSE(refused);
}

}  // namespace
}  // namespace tw::recovery

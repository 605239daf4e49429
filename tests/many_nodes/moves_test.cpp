// A copy moves off a node that is retired while it runs.

#include "apply/node_edit.hpp"
#include "many_nodes/crowd.hpp"
#include "shard/move/messages.hpp"

namespace tw::recovery {
namespace {

struct Hoarder : Federate {
  struct State {
    std::string hoard;
  };
  Timer tick{this, "tick", {.period = 10ms}};
  static inline std::size_t bytes = 0;

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state) { state.hoard.resize(bytes, 'x'); });
  }
};

class RetiredNode : public testing::Test, protected sim::Cluster {
 protected:
  RetiredNode() : sim::Cluster("federate.hoarder.type = \"Hoarder\"", catalog_of<Hoarder>(), 4, 3) {
    options.vacate_after = 600ms;
    options.repair_after = 1200ms;
    for (NodeId node = 0; node < 4; ++node) host(node).takes_copies = true;
    while (std::ranges::count(plan().shards[0].copies, spare, &WorkerAddress::node) > 0) ++spare;
    Hoarder::bytes = 0;
  }

  protocol::ShardStatus status() {
    return std::get<protocol::ShardStatus>(ask(0, protocol::GetStatus{}).value());
  }

  void expect_its_copy_to_move() {
    tw::Cluster filed = plan().cluster;
    filed.nodes.erase(filed.nodes.begin() + leaving);
    const apply::NodeEdit edit{plan(), nodes().list(), filed, std::array{1.0}};
    ask(decider(), protocol::EditNodes{edit.list()});
    for (int tries = 0; tries < 300 && status().holders.at(1) == leaving; ++tries) run_for(100ms);
    EXPECT_EQ(status().holders.at(1), spare);
  }

  NodeId leader = plan().shards[0].copies[0].node;
  NodeId leaving = plan().shards[0].copies[1].node;
  NodeId spare = 0;
};

TEST_F(RetiredNode, EachEntryCrossesASlowLineOnceThoughOneTakesSeconds) {
  Hoarder::bytes = 1'000'000;
  options.snapshot_interval = 20s;
  start_all();
  run_for(21s);
  Time free_at{};
  Duration longest{};
  std::map<Index, int> sent;
  wiretap = [&](ByteView frame) {
    fabric.clear_local_weather();  // Other frames still wait for those before them.
    if (shard::Envelope::unpack(frame).kind != shard::Envelope::Kind::move) return;
    const auto message = from_bytes<shard::MoveMessage>(frame);
    const auto* portion = std::get_if<shard::FillPortion>(&message);
    if (portion == nullptr || portion->entries.empty()) return;
    ++sent[portion->previous.index];
    const Duration takes = 3us * std::ssize(frame);
    longest = std::max(longest, takes);
    free_at = std::max(free_at, now()) + takes;
    fabric.set_weather(leader, spare, {.delay = free_at - now()});
  };
  expect_its_copy_to_move();
  wiretap = {};
  EXPECT_GT(longest, 3s);
  EXPECT_THAT(sent, testing::Each(testing::Pair(testing::_, 1)));
}

TEST_F(RetiredNode, APortionThatIsLostIsSentAgain) {
  start_all();
  run_for(2s);
  int lost = 0;
  wiretap = [&](ByteView frame) {
    fabric.clear_local_weather();
    if (shard::Envelope::unpack(frame).kind == shard::Envelope::Kind::move &&
        std::holds_alternative<shard::FillPortion>(from_bytes<shard::MoveMessage>(frame)) && ++lost <= 2)
      fabric.set_weather(leader, spare, {.loss = 1});
  };
  expect_its_copy_to_move();
  wiretap = {};
}

TEST_F(RetiredNode, ABusyCopyMovesAcrossALongRoundTrip) {
  options.snapshot_interval = 20ms;
  fabric.set_weather(leader, spare, {.delay = 125ms});
  fabric.set_weather(spare, leader, {.delay = 125ms});
  start_all();
  run_for(2s);
  expect_its_copy_to_move();
}

TEST_F(RetiredNode, ItsDiskMayBeFull) {
  Hoarder::bytes = 1000;
  options.snapshot_interval = 20ms;
  start_all();
  run_for(2s);
  host(leaving).volumes().at(0).disk.set_capacity(0);
  run_for(5s);
  ASSERT_THAT(status().behind, testing::ElementsAre(leaving));
  expect_its_copy_to_move();
}

}  // namespace
}  // namespace tw::recovery

#include "shard/serve/detours.hpp"

#include <gmock/gmock.h>

#include "shard/envelope.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr ClientId client = 7;

struct Side final : Network {
  explicit Side(NodeId node) : address{node, 1}, detours(*this, spec, node) {}

  void send(WorkerAddress /*to*/, ByteView head, const SharedBytes& /*body*/) override {
    Envelope::unpack(head);
    to_peer.push_back(from_bytes<DetourFrame>(head));
  }
  void send(ClientId /*to*/, ByteView frame) override { to_client.push_back(copy_of(frame)); }
  [[nodiscard]] std::size_t unsent(ClientId /*to*/) const override { return unread; }

  WorkerAddress address;
  ShardSpec spec;
  Detours detours;
  std::vector<DetourFrame> to_peer;
  std::vector<Bytes> to_client;
  std::size_t unread = 0;
};

class Detour : public testing::Test {
 protected:
  Detour() {
    protocol::Permit permit{.holder = "carrier 9"};
    permit.ports.add(9);
    follower_.detours.open(client, permit, leader_.address, 0s);
    follower_.detours.pass_on(client, Bytes{1});
    exchange();
  }

  void exchange() {
    for (const DetourFrame& frame : std::exchange(follower_.to_peer, {})) {
      if (const auto caller = leader_.detours.on_frame(follower_.address, frame, 0s)) {
        caller_ = *caller;
        requests_.push_back(frame.body);
      }
    }
    for (const DetourFrame& frame : std::exchange(leader_.to_peer, {}))
      EXPECT_FALSE(follower_.detours.on_frame(leader_.address, frame, 0s));
  }

  static Bytes not_leader() { return to_bytes(protocol::Reply{protocol::NotLeader{}}); }

  Side leader_{0};
  Side follower_{1};
  Detours::Caller caller_;
  std::vector<Bytes> requests_;
};

TEST_F(Detour, CarriesEachFrameOnceAndTheClientsOwnPermit) {
  follower_.detours.pass_on(client, Bytes{2});
  follower_.to_peer.push_back(follower_.to_peer.back());
  leader_.detours.send(caller_.client, Bytes{3});
  exchange();
  EXPECT_THAT(requests_, ElementsAre(Bytes{1}, Bytes{2}));
  EXPECT_THAT(follower_.to_client, ElementsAre(Bytes{3}));
  EXPECT_TRUE(caller_.permit->ports.has(9));
  EXPECT_FALSE(caller_.permit->ports.has(8));
  EXPECT_FALSE(caller_.permit->operates);
}

TEST_F(Detour, NothingFollowsALostFrame) {
  follower_.detours.pass_on(client, Bytes{2});
  follower_.to_peer.clear();
  follower_.detours.pass_on(client, Bytes{3});
  exchange();
  follower_.detours.pass_on(client, Bytes{4});
  exchange();
  EXPECT_THAT(requests_, ElementsAre(Bytes{1}));
  EXPECT_THAT(follower_.to_client, ElementsAre(not_leader()));
  EXPECT_EQ(leader_.detours.take_gone().size(), 1);
}

TEST_F(Detour, TheLeaderSeesWhatTheClientHasNotRead) {
  constexpr std::size_t bytes = 1U << 20U;
  leader_.detours.send(caller_.client, Bytes(bytes));
  exchange();
  follower_.unread = bytes;
  EXPECT_LT(follower_.detours.poll(0s), 1s);
  exchange();
  EXPECT_EQ(leader_.detours.unsent(caller_.client), bytes);
  follower_.unread = 0;
  follower_.detours.poll(0s);
  exchange();
  EXPECT_EQ(leader_.detours.unsent(caller_.client), 0);
}

TEST_F(Detour, AClientCannotPileFramesUpForALeaderThatTakesNone) {
  for (int frame = 0; frame < 64; ++frame) follower_.detours.pass_on(client, Bytes(1U << 20U));
  EXPECT_LE(follower_.to_peer.size(), 6);
  EXPECT_THAT(follower_.to_client, ElementsAre(not_leader()));
}

TEST_F(Detour, TheLeaderForgetsAClientWhoseFarewellWasLost) {
  follower_.detours.on_client_closed(client);
  leader_.detours.poll(1s);
  EXPECT_TRUE(leader_.detours.take_gone().empty());
  leader_.detours.poll(1min);
  EXPECT_EQ(leader_.detours.take_gone().size(), 1);
}

}  // namespace
}  // namespace tw::shard

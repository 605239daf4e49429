#include "link/inbound.hpp"
#include "link/outbound.hpp"
#include "recovery/relay.hpp"
#include "shard/recover/replayer.hpp"
#include "storage/sim/log_rig.hpp"

namespace tw::recovery {
namespace {

struct FarEnd final : link::Wire {
  void send(WorkerAddress /*to*/, ShardId /*shard*/, const link::Control& control) override {
    if (const auto* subscribe = std::get_if<link::Subscribe>(&control)) session = subscribe->session;
    if (const auto* ack = std::get_if<link::Ack>(&control)) acks.push_back(*ack);
  }
  void send(WorkerAddress /*to*/, ShardId /*shard*/, const link::Parcel& /*parcel*/,
            ByteView /*messages*/) override {}
  void found_behind(std::string evidence) override { ADD_FAILURE() << evidence; }

  link::SessionId session;
  std::vector<link::Ack> acks;
};

TEST(Acknowledgement, ANewSenderIsNotToldHowFarTheOldOneHadGot) {
  Relay relay{1};
  const ShardSpec& spec = relay.plan().shards[relay.find("adder").shard];
  const abi::Catalog catalog = catalog_of<Counter, Adder, Recorder>();
  storage::SimShelf shelf;
  shard::Replayer fresh{spec, catalog, shelf, std::vector(spec.federates.size(), true), 1};
  history::Writer batch;
  order::Engine engine{fresh.state(), batch, {}};
  shard::Tables& tables = fresh.tables();
  FarEnd sender;
  link::Inbound inbound{spec,   0,     1, tables.inbound[0], tables.next_arrivals, tables.overtaken[0],
                        engine, sender};
  const auto receive = [&](link::Parcel parcel) {
    parcel.session = sender.session;
    parcel.serial = 1;
    inbound.receive({}, parcel, {}, {}, {});
  };

  inbound.poll(0, false, {});
  receive({.sender = 1, .through = 10, .term = 1});
  // The sender has a new leader before the receiver has sealed its batch.
  inbound.receive({}, link::Hello{11}, {});
  inbound.sealed(1);
  inbound.poll(1, false, {});
  receive({.sender = 11, .through = 12, .term = 2});
  inbound.sealed(2);
  inbound.poll(1, false, {});
  EXPECT_TRUE(sender.acks.empty());

  inbound.poll(2, false, {});
  ASSERT_EQ(sender.acks.size(), 1U);
  EXPECT_EQ(sender.acks[0].receipt.clear, 12U);
  EXPECT_EQ(sender.acks[0].sender, 11U);
}

TEST(Acknowledgement, OneForAnEarlierLeaderIsIgnoredThoughItsSessionIsTheSame) {
  const OutboundLinkSpec spec{.channels = {0}};
  const link::Tenure tenure{2};
  const storage::LogRig rig;
  history::Receipt receipt;
  FarEnd receiver;
  link::Outbound outbound{spec, 11, tenure, receipt, receiver};
  const link::SessionId session{1, 1};
  outbound.receive({}, link::Subscribe{.session = session}, *rig.log, {});
  outbound.note_message(12);
  outbound.finish_entry(12);
  outbound.flush(12, {});

  outbound.receive(link::Ack{.session = session, .receipt = {12, 12}, .sender = 1}, {});
  EXPECT_EQ(receipt.clear, 0U);
  outbound.receive(link::Ack{.session = session, .receipt = {12, 12}, .sender = 11}, {});
  EXPECT_EQ(receipt.clear, 12U);
}

}  // namespace
}  // namespace tw::recovery

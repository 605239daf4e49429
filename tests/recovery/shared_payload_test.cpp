// A payload that is passed on, or given to a sink, is in its batch only once.

#include <gmock/gmock.h>

#include "link/inbound.hpp"
#include "order/engine.hpp"
#include "recovery/relay.hpp"
#include "shard/recover/round.hpp"

namespace tw::recovery {
namespace {

struct PassOn : Federate {
  Input<std::string> in{this, "in"};
  Output<std::string> out{this, "out"};

  void declare(Reactions<>& react) const {
    react.on(in).writes(out).run(
        [](const Event<std::string>& text, Writer<std::string> writer) { writer.set(*text); });
  }
};

struct Shredder : Sink {
  Input<std::string> in{this, "in"};

  void declare(Deliveries& deliver) const {
    deliver.on(in, [](const Delivery<std::string>& /*text*/) {});
  }
};

/// The shard of one federate of that type, which reads another shard.
struct LoneReader {
  explicit LoneReader(std::string_view type)
      : cluster(fmt::format(R"(
federate.counter = {{ type = "Counter", pin = 0 }}
federate.reader = {{ type = "{}", pin = 1 }}
connect = [{{ from = "counter.chatter", to = "reader.in" }}]
)",
                            type),
                catalog, 2, 1) {}

  void take(ByteView payload) {
    engine.arrive(spec.own_channels(), Tag{}, payload);
    while (engine.run(1ms)) {
    }
  }

  const abi::Catalog catalog = catalog_of<Counter, PassOn, Shredder>();
  sim::Cluster cluster;
  const ShardSpec& spec = cluster.plan().shards.at(cluster.find("reader").shard);
  storage::SimShelf shelf;
  order::State state{spec, catalog, shelf};
  history::Writer batch;
  order::Engine engine{state, batch, 1ms};
};

int count_payloads(ByteView records, ByteView payload) {
  int count = 0;
  history::scan_records(records, [&](const auto& record) -> decltype(void(record.payload.subspan(0))) {
    count += std::ranges::equal(record.payload, payload) ? 1 : 0;
  });
  return count;
}

Bytes long_text() { return to_bytes(std::string(100'000, 'x')); }

TEST(SharedPayload, IsLoggedOnceForASinkOrAFederateThatPassesItOn) {
  for (const char* type : {"PassOn", "Shredder"}) {
    LoneReader shard{type};
    shard.take(long_text());
    EXPECT_EQ(count_payloads(shard.batch.view(), long_text()), 2) << type;
    EXPECT_LT(shard.batch.size(), 101'000U) << type;
  }
}

TEST(SharedPayload, OutlivesItsFirstRecordInAThinEntryAndIsNotDoubledThere) {
  LoneReader shard{"Shredder"};
  shard.take(long_text());
  const storage::Entry entry{.index = 1, .payload = std::make_shared<const Bytes>(shard.batch.seal({}))};
  for (const bool needs_arrival : {false, true}) {
    shard::Round round{.index = 2};
    if (needs_arrival) round.done.stragglers.push_back({0, 1});
    const Bytes thin = shard::make_thinner(shard.spec, round)(entry);
    EXPECT_EQ(count_payloads(ByteView{thin}.subspan(history::batch_header_bytes), long_text()),
              needs_arrival ? 2 : 1);
    EXPECT_LE(thin.size(), entry.payload->size());
  }
}

struct DeadWire : link::Wire {
  void send(WorkerAddress /*to*/, ShardId /*shard*/, const link::Control& /*control*/) override {}
  void send(WorkerAddress /*to*/, ShardId /*shard*/, const link::Parcel& /*parcel*/,
            ByteView /*messages*/) override {}
  void found_behind(std::string /*evidence*/) override {}
};

TEST(SharedPayload, CannotMakeAParcelLargerThanItsBytes) {
  LoneReader shard{"Shredder"};
  history::LinkPosition position;
  std::vector<Tag> next_tags(1);
  history::Ranges overtaken;
  DeadWire wire;
  link::Inbound inbound{shard.spec, 0, 1, position, next_tags, overtaken, shard.engine, wire};
  history::Writer one;
  const auto spot = static_cast<std::size_t>(one.arrive(0, Tag{}, long_text()));
  Bytes two = copy_of(one.view());
  two.push_back(static_cast<std::uint8_t>(history::Kind::arrive));
  append_varint(two, history::shared_payload + two.size() - spot);
  ASSERT_EQ(count_payloads(two, long_text()), 2);

  const link::Parcel parcel{.session = {1, 1}, .sender = 1, .serial = 1, .through = 1};
  EXPECT_THROW(inbound.receive({}, parcel, two, {}, {}), DecodeError);
  inbound.receive({}, parcel, one.view(), {}, {});
  EXPECT_EQ(count_payloads(shard.batch.view(), long_text()), 1);
}

}  // namespace
}  // namespace tw::recovery

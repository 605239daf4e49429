// A host that is short of memory for a while costs no sound federate its work.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery::shortage {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;

/// An Adder whose state cannot be copied while its host is short.
class Hungry final : public abi::Type {
 public:
  explicit Hungry(std::shared_ptr<const bool> is_short) : is_short_(std::move(is_short)) {}
  [[nodiscard]] const abi::TypeInfo& info() const override { return type_->info(); }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    auto instance = std::make_unique<Instance>();
    instance->inner = type_->create(identity);
    instance->is_short = is_short_;
    return instance;
  }

 private:
  struct Instance final : abi::Instance {
    void react(const abi::Turn& turn, abi::Effects& effects) override { inner->react(turn, effects); }
    void save(Bytes& out) const override {
      if (*is_short) throw std::bad_alloc{};
      inner->save(out);
    }
    void load(ByteView state, std::uint32_t version) override {
      if (*is_short) throw std::bad_alloc{};
      inner->load(state, version);
    }

    std::unique_ptr<abi::Instance> inner;
    std::shared_ptr<const bool> is_short;
  };

  std::shared_ptr<const abi::Type> type_ = catalog_of<Adder>().types.front();
  std::shared_ptr<const bool> is_short_;
};

class Shortage : public testing::Test {
 protected:
  void start(std::uint32_t copies) {
    relay.emplace(copies);
    relay->run_until(100ms);
    for (NodeId node = 0; node < 3; ++node) {
      abi::Catalog catalog = catalog_of<Counter, Adder, Recorder>();
      catalog.types[1] = std::make_shared<Hungry>(is_short.emplace_back(std::make_shared<bool>()));
      relay->kill(node);
      relay->host(node).modules.kept[sim::first_module] = catalog;
    }
    relay->start_all();
    relay->run_until(5s);
    home = relay->home_of("adder");
  }

  std::optional<NodeId> leader() { return relay->leader_of(relay->find("adder").shard); }

  void expect_warning(const std::string& words) {
    EXPECT_THAT(relay->happenings.warnings,
                Contains(Field(&sim::Happenings::Entry::text, HasSubstr(words))).Times(1));
  }

  void expect_exact() {
    for (const auto& each : is_short) *each = false;
    const Time end = std::chrono::ceil<std::chrono::seconds>(relay->now()) + 3s;
    relay->run_until(end - 1s);
    relay->expect_exact(end, static_cast<std::size_t>(end / 10ms) + 1);
  }

  std::vector<std::shared_ptr<bool>> is_short;
  std::optional<Relay> relay;
  NodeId home = 0;
};

TEST_F(Shortage, AtASnapshotOnlyPutsThatOff) {
  start(3);
  *is_short[home] = true;
  relay->run_for(2s);
  expect_warning("lacks the memory to save adder");
  relay->kill(home);
  relay->run_for(1s);
  expect_exact();
}

TEST_F(Shortage, InAReplayLeavesTheLeadToOthersUntilItHasPassed) {
  start(3);
  relay->kill(home);
  *is_short[home] = true;
  relay->start(home);
  relay->run_for(8s);
  EXPECT_NE(leader().value(), home);
  expect_warning("lacks the memory to take adder over");
  *is_short[home] = false;
  relay->run_for(12s);
  EXPECT_EQ(leader(), home);
  expect_exact();
}

TEST_F(Shortage, OfAnOnlyCopyIsWaitedOutIfItIsBrief) {
  start(1);
  relay->kill(home);
  *is_short[home] = true;
  relay->start(home);
  relay->run_for(2s);
  expect_exact();
}

TEST_F(Shortage, OnEveryHostEndsInAQuarantineSoThatTheShardGoesOn) {
  start(3);
  for (NodeId node = 0; node < 3; ++node) {
    relay->kill(node);
    *is_short[node] = true;
  }
  relay->start_all();
  relay->run_for(5s);
  EXPECT_THAT(relay->status_of("adder").quarantined.at(0).reason, HasSubstr("bad_alloc"));
}

}  // namespace
}  // namespace tw::recovery::shortage

// A state that was sized by a port's width follows a change of that width, or the change is refused.

#include "change/simulated.hpp"
#include "config/load.hpp"
#include "tagwarden/module.hpp"

namespace tw::changes {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Ticks {
  std::vector<int> by_sender;
  std::vector<int> by_receiver;
};

/// Counts its ticks in every slot.
struct Rigid : Federate {
  static constexpr auto type_name = "Hub";
  struct Params {
    int first_count = 0;
  };
  WideInput<int> in{this, "in"};
  WideOutput<int> out{this, "out"};
  Timer tick{this, "tick", {.period = 1s}};

  static inline Ticks latest;

  [[nodiscard]] Ticks initial(const Self& self) const {
    return {std::vector<int>(self.width(in)), std::vector<int>(self.width(out))};
  }
  void declare(Reactions<Ticks, Params>& react) const {
    react.on(tick).reads(in).writes(out).run([](Ticks& state, WideReading<int> from, WideWriter<int> to) {
      for (std::uint32_t slot = 0; slot < from.size(); ++slot) ++state.by_sender.at(slot);
      for (std::uint32_t slot = 0; slot < to.size(); ++slot) ++state.by_receiver.at(slot);
      latest = state;
    });
  }
};

struct Forgetful : Rigid {
  void follow_widths(Ticks& state, const Self& self) const { state.by_sender.resize(self.width(in)); }
};

struct Pliant : Rigid {
  void follow_widths(Ticks& state, const Params& params, const Self& self) const {
    state.by_sender.resize(self.width(in));
    state.by_receiver.resize(self.width(out), params.first_count);
  }
};

struct Migrant : Rigid {
  static constexpr std::uint32_t state_version = 2;
  static Ticks migrate(std::uint32_t /*version*/, ByteView saved) { return from_bytes<Ticks>(saved); }
};

struct Thrower : Rigid {
  static void follow_widths(Ticks& /*state*/, const Self& /*self*/) { throw std::runtime_error("a bug"); }
};

/// Its instances are as those of a module from before there was such a hook.
class Unaware final : public abi::Type {
 public:
  [[nodiscard]] const abi::TypeInfo& info() const override { return inner_->info(); }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    struct Plain : abi::Instance {
      void save(Bytes& out) const override { inner->save(out); }
      void load(ByteView state, std::uint32_t version) override { inner->load(state, version); }
      std::unique_ptr<abi::Instance> inner;
    };
    auto plain = std::make_unique<Plain>();
    plain->inner = inner_->create(identity);
    return plain;
  }

 private:
  std::shared_ptr<const abi::Type> inner_ = catalog_of<Rigid>().types.front();
};

class Widening : public testing::Test {
 protected:
  static Plan plan_of(int senders, int receivers, const abi::Catalog& code) {
    const std::string file = fmt::format(
        "federate.hub = {{ type = 'Hub', maxwait = '0s', widths.out = {} }}\ningress.gate.count = {}\n"
        "connect = [{{ from = 'gate', to = 'hub' }}]",
        receivers, senders);
    return config::prepare_text(file, code, config::local_cluster(1)).plan;
  }

  void SetUp() override {
    before_.start_all();
    expect_clean_stop(before_, 2500ms);
  }

  std::string refusal(int senders, int receivers, const abi::Catalog& code) {
    const change::Carried carried = carry(before_, rigid_, plan_of(senders, receivers, code), code);
    EXPECT_EQ(carried.seeds.empty(), !carried.review.losses.empty());
    return carried.review.losses.empty() ? "" : carried.review.losses.front().reason;
  }

  abi::Catalog rigid_ = catalog_of<Rigid>();
  sim::Cluster before_{plan_of(2, 1, rigid_), rigid_};
};

TEST_F(Widening, AStateThatFollowsKeepsItsSlotsAndGetsTheNewOnes) {
  const abi::Catalog code = catalog_of<Pliant>();
  const Plan plan = plan_of(4, 2, code);
  const change::Carried carried = carry(before_, rigid_, plan, code);
  ASSERT_FALSE(carried.seeds.empty()) << to_text(carried.review);
  expect_clean_stop(*start_after_change(plan, code, carried, 2900ms, 2900ms), 4500ms);
  EXPECT_THAT(Rigid::latest.by_sender, ElementsAre(5, 5, 2, 2));
  EXPECT_THAT(Rigid::latest.by_receiver, ElementsAre(5, 2));
}

TEST_F(Widening, ATypeThatCannotFollowIsRefused) {
  EXPECT_THAT(refusal(3, 1, rigid_), HasSubstr("the width of in goes from 2 to 3"));
  EXPECT_THAT(refusal(2, 2, rigid_), HasSubstr("the width of out goes from 1 to 2"));
  EXPECT_THAT(refusal(3, 1, catalog_of<Migrant>()), HasSubstr("Give its type a follow_widths"));
  EXPECT_THAT(refusal(3, 1, {{std::make_shared<Unaware>()}}), HasSubstr("Give its type a follow_widths"));
}

TEST_F(Widening, SoIsOneThatFollowsWrongly) {
  EXPECT_EQ(refusal(3, 1, catalog_of<Forgetful>()), "");
  EXPECT_THAT(refusal(3, 2, catalog_of<Forgetful>()), HasSubstr("Its follow_widths must turn"));
  EXPECT_THAT(refusal(3, 1, catalog_of<Thrower>()), HasSubstr("a bug"));
}

}  // namespace
}  // namespace tw::changes

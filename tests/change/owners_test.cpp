// What a federate holds by slot never passes to another connection unasked.

#include <boost/algorithm/string/replace.hpp>

#include "change/simulated.hpp"
#include "change/successor.hpp"
#include "tagwarden/module.hpp"

namespace tw::changes {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

template <bool Renamed>
struct Bank : Federate {
  static constexpr auto type_name = "Bank";
  struct State {
    std::vector<std::int64_t> balances;
  };
  WideInput<std::int64_t> charges{this, Renamed ? "fees" : "charges"};
  WideOutput<std::int64_t> bills{this, "bills"};
  Timer tick{this, "tick", {.period = 100ms}};

  void declare(Reactions<State>& react) const {
    react.on(tick).reads(charges).writes(bills).run(
        [](State& state, WideReading<std::int64_t> seen, const WideWriter<std::int64_t>&) {
          state.balances.resize(seen.size());
        });
  }
};

struct Payer : Federate {
  struct State {};
  Input<std::int64_t> bill{this, "bill"};

  void declare(Reactions<State>& react) const {
    react.on(bill).run([](const Event<std::int64_t>&) {});
  }
};

template <std::uint32_t Version>
struct Router : Federate {
  static constexpr auto type_name = "Router";
  static constexpr std::uint32_t state_version = Version;
  struct State {};
  WideOutput<std::int64_t> out{this, "out"};
  Timer start{this, "start", {}};

  void declare(Reactions<State>& react) const {
    react.on(start).writes(out).run([](const WideWriter<std::int64_t>&) {});
  }
};

/// It has no state, but its actions name slots.
struct Deferrer : Federate {
  struct State {};
  WideInput<std::int64_t> charges{this, "charges"};
  WideOutput<std::int64_t> bills{this, "bills"};
  Timer start{this, "start", {}};
  Action<std::uint32_t> later{this, "later"};

  void declare(Reactions<State>& react) const {
    react.on(start).reads(charges).writes(later).run(
        [](WideReading<std::int64_t>, Scheduler<std::uint32_t> slot) { slot.after(1h, 0); });
    react.on(later).writes(bills).run(
        [](const Event<std::uint32_t>& slot, WideWriter<std::int64_t> out) { out.set(*slot, 1); });
  }
};

/// Each letter is a port that feeds the bank.
std::string senders(std::string_view names) {
  std::string file = "federate.bank.type = 'Bank'\n";
  for (const char name : names)
    file += fmt::format("[ingress.{0}]\n[[connect]]\nfrom = '{0}'\nto = 'bank'\n", name);
  return file;
}

std::string keyed_senders(std::string_view names) {
  std::string rows;
  for (const char name : names) rows += fmt::format("{{ name = '{}' }},", name);
  return fmt::format(
      "federate.bank.type = 'Bank'\ningress.gate = {{ rows = [{}], key = 'name' }}\n"
      "connect = [{{ from = 'gate', to = 'bank' }}]",
      rows);
}

std::string payer(char name, std::string_view slot = "") {
  return fmt::format("[federate.{0}]\ntype = 'Payer'\n[[connect]]\nfrom = 'bank.bills{1}'\nto = '{0}'\n",
                     name, slot);
}

std::string subscriber(char name, std::string_view slot) {
  return fmt::format("[subscriber.{}]\nfrom = 'bank.bills{}'\n", name, slot);
}

class Owners : public testing::Test {
 protected:
  void run(const std::string& file) {
    cluster_ = std::make_unique<sim::Cluster>(
        config::prepare_text(file, code_, config::local_cluster(1)).plan, code_);
    cluster_->start_all();
    expect_clean_stop(*cluster_, 500ms);
  }

  /// Whose states the change would not keep.
  std::vector<std::string> at_risk(const std::string& file, const abi::Catalog& code) {
    const Plan& before = cluster_->plan();
    config::LoadedFederation loaded = config::parse_federation(file, code, before.cluster, "f.toml", &before);
    if (loaded.federation) change::keep_slots(change::Atlas{before}, *loaded.federation);
    const Plan after = config::prepare(std::move(loaded), before.cluster).plan;
    std::vector<std::string> names;
    for (const change::Loss& loss : carry(*cluster_, code_, after, code).review.losses)
      names.push_back(loss.name);
    return names;
  }
  std::vector<std::string> at_risk(const std::string& file) { return at_risk(file, code_); }

  abi::Catalog code_ = catalog_of<Bank<false>, Payer, Deferrer, Router<1>>();
  std::unique_ptr<sim::Cluster> cluster_;
};

TEST_F(Owners, AnInputsSlotIsNotGivenToAnotherSenderInOneChangeOrTwo) {
  run(senders("ab"));
  EXPECT_THAT(at_risk(senders("ac")), ElementsAre("bank"));
  EXPECT_THAT(at_risk(senders("a")), ElementsAre("bank"));
  EXPECT_THAT(at_risk(senders("abc")), IsEmpty());
}

TEST_F(Owners, KeysKeepTheirSlotsOnlyOnAPortThatKeepsItsName) {
  run(keyed_senders("abc"));
  EXPECT_THAT(at_risk(keyed_senders("xba")), IsEmpty());
  EXPECT_THAT(at_risk(keyed_senders("bca"), catalog_of<Bank<true>, Payer>()), ElementsAre("bank"));
}

TEST_F(Owners, AnOutputsSlotIsNotGivenToAnotherReceiver) {
  const std::string first = senders("a") + payer('p');
  run(first + payer('q'));
  EXPECT_THAT(at_risk(first + payer('r')), ElementsAre("bank"));
  EXPECT_THAT(at_risk(first), ElementsAre("bank"));
  EXPECT_THAT(at_risk(first + subscriber('s', "[1]")), ElementsAre("bank"));
  EXPECT_THAT(at_risk(first + payer('q') + payer('r')), IsEmpty());
  EXPECT_THAT(at_risk(first + payer('q') + payer('r', "[0]") + subscriber('s', "[1]")), IsEmpty());
}

TEST_F(Owners, AVacantSlotOfAnOutputMayHaveBeenAnothers) {
  const std::string others = senders("a") + payer('p', "[2]") + subscriber('s', "[0]");
  run(others);
  EXPECT_THAT(at_risk(others + payer('q', "[1]")), ElementsAre("bank"));
  EXPECT_THAT(at_risk(others + payer('q', "[3]")), IsEmpty());
  EXPECT_THAT(at_risk(senders("a") + payer('p', "[2]") + subscriber('t', "[0]")), ElementsAre("bank"));
}

TEST_F(Owners, ActionsAreHeldBySlotToo) {
  const auto file = [](std::string_view names) {
    return boost::replace_first_copy(senders(names), "Bank", "Deferrer") + payer('p');
  };
  run(file("b"));
  EXPECT_THAT(at_risk(file("ab")), ElementsAre("bank"));
  EXPECT_THAT(at_risk(file("ba")), IsEmpty());
}

TEST_F(Owners, AnotherSlotOfTheSameSenderIsAnotherOwner) {
  const auto file = [](std::string_view slots) {
    std::string text = "federate = { router.type = 'Router', ledger.type = 'Bank' }\n";
    for (const char slot : slots)
      text += fmt::format("[[connect]]\nfrom = 'router.out[{}]'\nto = 'ledger'\n", slot);
    return text;
  };
  run(file("01"));
  EXPECT_THAT(at_risk(file("02")), ElementsAre("ledger"));
  EXPECT_THAT(at_risk(file("02"), catalog_of<Bank<false>, Router<2>>()), ElementsAre("ledger"));
  EXPECT_THAT(at_risk(file("012")), IsEmpty());
}

}  // namespace
}  // namespace tw::changes

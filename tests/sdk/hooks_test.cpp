#include <gmock/gmock.h>

#include "tagwarden/testing.hpp"

namespace {

struct Journal : tw::Sink {
  struct Params {
    std::string path = "journal";
  };
  std::vector<std::string> calls;

  void open(const Params& params) { open(params.path); }
  void fail_safe() { fail_safe("stop"); }
  void declare(tw::Deliveries& /*deliver*/) {}

 private:
  void open(const std::string& path) { calls.push_back(path); }
  void fail_safe(const std::string& how) { calls.push_back(how); }
};

struct FinalJournal final : Journal {};

struct Ledger : tw::Federate {
  struct Params {
    int opening_balance = 1000;
  };
  struct State {
    int balance = 0;
  };

  [[nodiscard]] State initial(const auto& params) const { return {params.opening_balance}; }
  void declare(tw::Reactions<State, Params>& /*react*/) const {}
};

template <class T>
std::vector<std::string> calls_of() {
  tw::detail::SinkInstance<T> instance;
  const tw::Bytes params = tw::to_bytes(Journal::Params{});
  tw::abi::Identity identity;
  identity.params = params;
  instance.open(identity);
  instance.fail_safe();
  return instance.sink().calls;
}

TEST(Hooks, AreCalledThoughOverloaded) {
  EXPECT_THAT(calls_of<Journal>(), testing::ElementsAre("journal", "stop"));
  EXPECT_THAT(calls_of<FinalJournal>(), testing::ElementsAre("journal", "stop"));
}

TEST(Hooks, AreCalledThoughTemplates) { EXPECT_EQ(tw::testing::Rig<Ledger>{}.state().balance, 1000); }

}  // namespace

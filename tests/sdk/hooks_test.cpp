#include <gmock/gmock.h>
#include <unistd.h>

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

struct Recording {
  std::vector<std::string> calls;

  void open() { calls.emplace_back("open"); }
  void fail_safe() { calls.emplace_back("stop"); }
};

struct MixedJournal final : tw::Sink, Recording {
  using Params = Journal::Params;
  using Recording::fail_safe;
  using Recording::open;

  void declare(tw::Deliveries& /*deliver*/) {}
};

struct WithoutHooks final : tw::Sink {
  static int open_null_device() { return open("/dev/null", O_WRONLY); }
};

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

TEST(Hooks, MayComeFromASecondBaseClass) {
  EXPECT_THAT(calls_of<MixedJournal>(), testing::ElementsAre("open", "stop"));
}

TEST(Hooks, ASinkWithNoneStillCallsTheOpenOfTheCLibrary) {
  static_assert(!tw::detail::has_open<WithoutHooks> && !tw::detail::has_fail_safe<WithoutHooks>);
  EXPECT_EQ(::close(WithoutHooks::open_null_device()), 0);
}

}  // namespace

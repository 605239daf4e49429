#include <tagwarden/module.hpp>
using namespace std::chrono_literals;

#if VERSION == 1
enum class Standing { fresh, blocked };
#elif VERSION == 2
enum class Standing { fresh };
#else
enum class Standing { fresh, free_of_charge };
#endif

struct Account : tw::Federate {
  struct State {
    Standing standing = Standing::fresh;
  };
  tw::Output<std::string> out{this, "out"};
  tw::Timer tick{this, "tick", {.period = 100ms}};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(out).run([](State& state, tw::Writer<std::string> says) {
#if VERSION == 1
      state.standing = Standing::blocked;
      says.set("blocked");
#elif VERSION == 2
      says.set(state.standing == Standing::fresh ? "fresh" : "other");
#else
      says.set(state.standing == Standing::free_of_charge ? "free_of_charge" : "other");
#endif
    });
  }
};

TAGWARDEN_MODULE(Account)

// Version 1 saves the enumerator `blocked`, 2 drops it, and 3 gives its number another name.

#include <tagwarden/module.hpp>

#if VERSION == 1
enum class Standing : std::uint8_t { good, blocked };
#elif VERSION == 2
enum class Standing : std::uint8_t { good };
#else
enum class Standing : std::uint8_t { good, free_of_charge };
#endif

struct Account : tw::Federate {
  struct State {
    Standing standing{VERSION == 1 ? 1 : 0};
  };

  tw::Input<std::int64_t> fee{this, "fee"};

  void declare(tw::Reactions<State>& react) const {
    react.on(fee).run([](State& /*state*/) {});
  }
};

TAGWARDEN_MODULE(Account)

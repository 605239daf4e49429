// Versions of a ledger whose bytes are the same, and mean something else. Version 2 has another unit of time,
// 3 its enum in another order, and 4 its State's fields. Version 5 only renames types and adds to the enum.
// Version 6 adds another value in the same place, and 7 that of 5, with no renaming. 8 is 6 in another style.

#include <tagwarden/module.hpp>

using Span = std::conditional_t<VERSION == 2, std::chrono::seconds, std::chrono::milliseconds>;

#if VERSION == 3
enum class Kind : std::uint8_t { refund, charge };
#elif VERSION == 5
enum class Booking : std::uint8_t { charge, refund, gift };
using Kind = Booking;
#elif VERSION == 6
enum class Kind : std::uint8_t { charge, refund, fine };
#elif VERSION == 7
enum class Kind : std::uint8_t { charge, refund, gift };
#elif VERSION == 8
enum class Kind : std::uint8_t { charge, refund, Fine };  // NOLINT(readability-identifier-naming)
#else
enum class Kind : std::uint8_t { charge, refund };
#endif

struct Stay {
  Span span;
  Kind kind;
};

struct Ledger : tw::Federate {
  struct State {
#if VERSION == 4
    std::int64_t credit = 0;
    std::int64_t owed = 0;
#else
    std::int64_t owed = 0;
    std::int64_t credit = 0;
#endif
  };

  tw::Input<Stay> stays{this, "stays"};
  tw::Output<std::int64_t> balance{this, "balance"};

  void declare(tw::Reactions<State>& react) const {
    react.on(stays).writes(balance).run([](State& state, tw::Event<Stay> stay, tw::Writer<std::int64_t> out) {
      (stay->kind == Kind::charge ? state.owed : state.credit) += stay->span / std::chrono::seconds{1};
      out.set(state.owed - state.credit);
    });
  }
};

struct Till : tw::Sink {
  tw::Input<Stay> stays{this, "stays"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(stays, [](const tw::Delivery<Stay>& /*got*/) {});
  }
};

struct Desk : tw::Federate {
  struct State {};
  tw::Input<Stay> given{this, "given"};
  tw::Output<Stay> passed{this, "passed"};

  void declare(tw::Reactions<State>& react) const {
    react.on(given).writes(passed).run([](tw::Event<Stay> stay, tw::Writer<Stay> out) { out.set(*stay); });
  }
};

#ifdef SINK_ALONE
TAGWARDEN_MODULE(Till)
#else
TAGWARDEN_MODULE(Ledger, Desk)
#endif

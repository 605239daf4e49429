// Versions of a tariff whose Params have the same bytes. Version 2 has another unit of time, 3 its enum in
// another order, and 4 only adds to the enum.

#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

#if VERSION == 3
enum class Rate : std::uint8_t { doubled, flat };
#elif VERSION == 4
enum class Rate : std::uint8_t { flat, doubled, waived };
#else
enum class Rate : std::uint8_t { flat, doubled };
#endif

struct Terms {
  std::conditional_t<VERSION == 2, std::chrono::minutes, std::chrono::hours> free_stay{2};
  Rate rate{};
};

struct Tariff : tw::Federate {
  using Params = Terms;
  struct State {};
  tw::Input<std::int64_t> stays{this, "stays"};
  tw::Output<std::int64_t> fee{this, "fee"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(stays).writes(fee).run(
        [](const Params& params, tw::Event<std::int64_t> stay, tw::Writer<std::int64_t> out) {
          out.set(*stay * 1min > params.free_stay ? 50 : 0);
        });
  }
};

struct Sign : tw::Sink {
  using Params = Terms;
  tw::Input<std::int64_t> stays{this, "stays"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(stays, [](const tw::Delivery<std::int64_t>& /*got*/) {});
  }
};

TAGWARDEN_MODULE(Tariff, Sign)

#include <tagwarden/module.hpp>

enum class Tariff : std::int32_t { free = 0, day = DAY, night = NIGHT };
struct Charge {
  Tariff tariff;
};

struct Meter : tw::Federate {
  struct State {};
  tw::Timer once{this, "once", {}};
  tw::Output<Charge> charge{this, "charge"};
  void declare(tw::Reactions<State>& react) const {
    react.on(once).writes(charge).run([](tw::Writer<Charge> out) { out.set({Tariff::day}); });
  }
};

TAGWARDEN_MODULE(Meter)

// Versions of a message. Version 2 gains two optional fields, 3 has another in the first one's place, and 4
// one that is not optional. With ONE_VERSION, it reads messages as a module of an earlier release does.

#include <fstream>
#include <tagwarden/message.hpp>

#ifdef ONE_VERSION
#define from_message from_bytes                       // NOLINT(readability-identifier-naming)
#define tagwarden_reads_every_version reads_only_one  // NOLINT(readability-identifier-naming)
#endif

#include <tagwarden/module.hpp>

enum class Hazard : std::uint8_t { none, toxic };

struct Cargo {
  std::uint16_t owner;
  Hazard hazard;
};

struct Move {
  std::uint32_t container;
#if VERSION == 2
  std::optional<std::uint32_t> weight_kg;
  std::optional<Cargo> cargo;
#elif VERSION == 3
  std::optional<std::uint32_t> height_mm;
#elif VERSION == 4
  std::uint32_t weight_kg;
#endif
};

struct Clerk : tw::Federate {
  struct State {};
  tw::Input<Move> given{this, "given"};
  tw::Action<Move> noted{this, "noted"};
  tw::Output<Move> passed{this, "passed"};

  void declare(tw::Reactions<State>& react) const {
    react.on(given).writes(noted).run([](tw::Event<Move> move, tw::Writer<Move> out) { out.set(*move); });
    react.on(noted).writes(passed).run([](tw::Event<Move> move, tw::Writer<Move> out) { out.set(*move); });
  }
};

struct Printer : tw::Sink {
  tw::Input<Move> moves{this, "moves"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(moves, [](const tw::Delivery<Move>& got) {
      std::ofstream out{"printed", std::ios::app};
      out << got->container;
#if VERSION == 2
      out << ':' << got->weight_kg.value_or(0);
#endif
      out << '\n';
    });
  }
};

#ifdef SINK_ALONE
TAGWARDEN_MODULE(Printer)
#else
TAGWARDEN_MODULE(Clerk)
#endif

// Each of these handlers must fail to compile, with the message that CMakeLists.txt expects.

#include "tagwarden/module.hpp"

const tw::Bytes could_never_be_read = tw::to_bytes(std::vector<tw::Nothing>(3));

struct Careless : tw::Federate {
  struct State {
    int count = 0;
  };
  tw::Input<int> in{this, "in"};
  tw::Output<int> out{this, "out"};

  void declare(tw::Reactions<State>& react) const {
    react.on(in).run([this] { (void)out; });
    react.on(in).run([](State state) { ++state.count; });
    react.on(in).run([](tw::Writer<int>) {});
    react.on_tardy(in).run([](State& state) { ++state.count; });
    react.on_tardy(in).writes(out).run([] {});
  }
};

class Secretive final : public tw::Sink {
  void open() {}
  void fail_safe() {}

 public:
  void declare(tw::Deliveries& /*deliver*/) {}
};

const auto would_never_be_opened_or_stopped = tw::catalog_of<Secretive>();

struct Migrating {
  static Careless::State migrate(std::uint32_t /*version*/, tw::ByteView /*saved*/) { return {}; }
};

struct Mixed : tw::Federate, Migrating {
  void declare(tw::Reactions<Careless::State>& /*react*/) const {}
};

const auto lacks_a_using_declaration = tw::catalog_of<Mixed>();

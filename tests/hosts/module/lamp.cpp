// A module with nothing but a sink.

#include <cstdio>
#include <tagwarden/module.hpp>

namespace {

struct Lamp : tw::Sink {
  tw::Input<std::uint64_t> in{this, "in"};

  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [](const tw::Delivery<std::uint64_t>& /*beat*/) {
      std::puts("blink");
      std::fflush(stdout);
    });
  }
};

}  // namespace

TAGWARDEN_MODULE(Lamp)

#include <filesystem>
#include <tagwarden/module.hpp>
using namespace std::chrono_literals;

struct Guard : tw::Federate {
  tw::Output<bool> brake{this, "brake"};
  tw::Timer tick{this, "tick", {.period = 100ms}};
  void declare(tw::Reactions<>& react) const {
    react.on(tick).writes(brake).run([](tw::Writer<bool> out) { out.set(false); });
  }
};

// The second version looks for its device in the wrong place.
struct Drive : tw::Sink {
  struct Params {
    std::string device;
  };
  tw::Input<bool> brake{this, "brake"};
  void open(const Params& params) {
    if (!std::filesystem::exists(VERSION == 1 ? params.device : "wrong/" + params.device))
      throw std::runtime_error("no such device");
  }
  void fail_safe() {}
  void declare(tw::Deliveries& deliver) {
    deliver.on(brake, [](const tw::Delivery<bool>&) {});
  }
};

TAGWARDEN_MODULE(Guard, Drive)

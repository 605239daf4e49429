#include <tagwarden/driver.hpp>
#include <tagwarden/module.hpp>
using namespace std::chrono_literals;
struct Meter : tw::Driver<std::int64_t> {
  void run(tw::Feed<std::int64_t>& feed) {
    for (auto next = static_cast<std::int64_t>(feed.saved_earlier()); feed.sleep(50ms); ++next)
      feed.publish(next);
  }
};
struct Ledger : tw::Federate {
  struct State {
    std::int64_t count = 0;
  };
  tw::Input<std::int64_t> in{this, "readings"};
  tw::Output<std::int64_t> out{this, "out"};
  void declare(tw::Reactions<State>& react) const {
    react.on(in).writes(out).run(
        [](tw::Event<std::int64_t> reading, tw::Writer<std::int64_t> out) { out.set(*reading); });
  }
};
TAGWARDEN_MODULE(Meter, Ledger)

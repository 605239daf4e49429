// A host that freezes again and again.

#include <gtest/gtest.h>

#include "recovery/listener.hpp"

namespace tw::recovery {
namespace {

TEST(Freezes, ThatComeTooOftenForAGraceToEndDoNotPutATimeoutOffForEver) {
  ListenerRig rig{R"(maxwait = "15ms")"};
  order::Engine& engine = rig.engine;
  // It runs for 3 ms in every 20.
  for (const Time thaw : {17ms, 37ms}) {
    EXPECT_EQ(engine.mishaps().timeouts, 0U);
    engine.set_time(thaw);
    engine.excuse(history::OverrunCause::frozen, 17ms);
    for (Time now = thaw; now <= thaw + 3ms; now += 1ms) rig.run_at(now);
  }
  EXPECT_EQ(engine.mishaps().timeouts, 1U);
}

}  // namespace
}  // namespace tw::recovery

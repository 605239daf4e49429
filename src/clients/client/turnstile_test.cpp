#include "client/turnstile.hpp"

#include <gmock/gmock.h>

namespace tw::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(Turnstile, StartsTheNextCallWhenOneFinishes) {
  boost::asio::io_context io;
  std::vector<std::size_t> started;
  Turnstile turnstile{io, 2, 1h, [&](std::size_t call) { started.push_back(call); }};
  for (std::size_t call = 0; call < 4; ++call) turnstile.enqueue(call);
  while (started.empty()) io.run_one();
  io.poll();
  EXPECT_THAT(started, ElementsAre(0, 1));
  turnstile.finish(1);
  while (started.size() == 2) io.run_one();
  EXPECT_THAT(started, ElementsAre(0, 1, 2));
  EXPECT_FALSE(turnstile.idle());
}

TEST(Turnstile, CallsThatNeverFinishHoldNobodyUp) {
  boost::asio::io_context io;
  std::vector<std::size_t> started;
  Turnstile turnstile{io, 1, 1ms, [&](std::size_t call) { started.push_back(call); }};
  for (std::size_t call = 0; call < 3; ++call) turnstile.enqueue(call);
  io.run();
  EXPECT_THAT(started, ElementsAre(0, 1, 2));
  EXPECT_TRUE(turnstile.idle());
}

}  // namespace
}  // namespace tw::client

#include "net/listener.hpp"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>

namespace tw::net {
namespace {

// A node sees only between rounds that its workers have ended, and that it may exit.
TEST(Listener, ACallerThatRedialsAtOnceDoesNotKeepARoundFromEnding) {
  constexpr int all_calls = 300;
  EventLoop loop;
  const Station station{.warn = [](const std::string& text) { ADD_FAILURE() << text; }};
  std::function<void()> dial;
  int routed = 0;
  Listener listener{loop, station, "127.0.0.1", 0, [&](const protocol::Hello&, Stream&) {
                      if (++routed < all_calls) dial();
                      return std::optional<std::string>{};
                    }};

  Bytes hello;
  framing::append_frame(hello, protocol::Hello{.purpose = protocol::ShardPurpose{5}});
  asio::io_context io;
  std::optional<Tcp::socket> caller;
  dial = [&] {
    caller.emplace(io).connect(listener.address());
    asio::write(*caller, asio::buffer(hello.data(), hello.size()));
  };

  dial();
  loop.receive();
  EXPECT_LT(routed, all_calls);
  const Duration deadline = monotonic() + std::chrono::minutes{1};
  while (routed < all_calls && monotonic() < deadline) loop.turn(std::chrono::milliseconds{100});
  EXPECT_EQ(routed, all_calls);
}

}  // namespace
}  // namespace tw::net

#include "client/directory_link.hpp"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

namespace tw::client {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;

/// Answers each call's first question and freezes. Any call after the first also hears that the nodes exit.
class FreezingNodes {
 public:
  explicit FreezingNodes(boost::asio::io_context& io)
      : acceptor_(io, {boost::asio::ip::address_v4::loopback(), 0}) {
    accept();
  }

  [[nodiscard]] Address address() const { return {"127.0.0.1", acceptor_.local_endpoint().port()}; }

  /// Ends its calls, and leaves the later ones to the test.
  tcp::acceptor hang_up() {
    calls_.clear();
    acceptor_.cancel();
    return std::move(acceptor_);
  }

 private:
  void accept() {
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
      if (error) return;
      Bytes out;
      framing::append_frame(out, protocol::HelloReply{protocol::Welcome{}});
      framing::append_frame(out, protocol::Answer{protocol::Overview{}});
      if (!calls_.empty()) framing::append_frame(out, protocol::Answer{protocol::Exiting{}});
      boost::asio::write(calls_.emplace_back(std::move(socket)), boost::asio::buffer(out.data(), out.size()));
      accept();
    });
  }

  tcp::acceptor acceptor_;
  std::vector<tcp::socket> calls_;
};

TEST(DirectoryLink, HearsOfAStopAlthoughItsNodeFrozeWhileNothingWasAsked) {
  boost::asio::io_context io;
  FreezingNodes nodes{io};
  bool ready = false;
  bool exiting = false;
  DirectoryLink link{io,
                     {nodes.address()},
                     nullptr,
                     {.ready = [&](const ClockSample&, bool) { ready = true; },
                      .exiting = [&](protocol::StopOutcome) { exiting = true; },
                      .troubled = [&](const std::string& trouble) { EXPECT_FALSE(ready) << trouble; },
                      .shut_out = [] {}}};
  while (!exiting && io.run_one_for(60s) > 0) continue;
  EXPECT_TRUE(exiting);
}

TEST(DirectoryLink, RestsBetweenRoundsWhileOnlyAProbeWaitsButNotForAQuestion) {
  boost::asio::io_context io;
  FreezingNodes nodes{io};
  bool ready = false;
  DirectoryLink link{
      io,
      {nodes.address()},
      nullptr,
      {.ready = [&](const ClockSample&, bool) { ready = true; }, .troubled = [](const std::string&) {}}};
  while (!ready) io.run_one();
  link.await_exit(false);
  tcp::acceptor hanging_up = nodes.hang_up();
  hanging_up.non_blocking(true);
  const auto await_call = [&] {
    for (boost::system::error_code error; hanging_up.accept(error), error; io.run_for(1ms)) link.probe();
    return steady_now();
  };
  const Instant began = steady_now();
  await_call();
  EXPECT_GE(await_call() - began, 2s);
  // A rest is 2 s at least, so these would take over a minute.
  link.ask(protocol::GetPlan{}, [](const protocol::Answer&) {});
  const Instant asked = steady_now();
  for (int calls = 0; calls < 40; ++calls) ASSERT_LT(await_call() - asked, 60s);
}

}  // namespace
}  // namespace tw::client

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

}  // namespace
}  // namespace tw::client

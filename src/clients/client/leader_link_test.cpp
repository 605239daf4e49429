// A client's link, to a stand-in for a node at the end of a bad line.

#include "client/leader_link.hpp"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "protocol/client_frames.hpp"

/// One name is never answered, and another is loopback's.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  const std::string_view asked = name != nullptr ? name : "";
  if (asked != "unanswered.test")
    return real(asked == "live.test" ? "127.0.0.1" : name, service, hints, found);
  std::this_thread::sleep_for(std::chrono::seconds{90});
  return EAI_AGAIN;
}

namespace tw::client {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;

class BadLine : public testing::Test {
 protected:
  BadLine() {
    acceptor_.set_option(tcp::socket::receive_buffer_size{8192});
    acceptor_.non_blocking(true);
    topology_.nodes = {{"n0", "127.0.0.1", acceptor_.local_endpoint().port()}};
    topology_.shards = {{.copies = {0}}};
  }

  void open_link() {
    link_.emplace(io_, topology_, 0, LeaderLink::Options{.patience = 50ms},
                  LeaderLink::Handlers{.connected = [this](const auto&) { ++connections_; },
                                       .reply = [](auto&) {},
                                       .lost = [this] { ++losses_; }});
  }

  /// Takes each call, and says that it leads once `delay` has passed.
  void answer_until_connected(Duration delay) {
    Bytes answer;
    framing::append_frame(answer, protocol::HelloReply{protocol::Welcome{}});
    framing::append_frame(answer, protocol::Reply{protocol::Leadership{.serving = true}});
    std::vector<Instant> due;
    for (const Instant end = instant_in(60s); connections_ == 0; io_.run_for(10ms)) {
      ASSERT_LT(steady_now(), end);
      boost::system::error_code error;
      if (tcp::socket call = acceptor_.accept(error); !error) {
        calls_.push_back(std::move(call));
        due.push_back(instant_in(delay));
      }
      for (std::size_t call = 0; call < calls_.size(); ++call) {
        if (steady_now() < due[call]) continue;
        due[call] = Instant::max();
        boost::asio::write(calls_[call], boost::asio::buffer(answer.data(), answer.size()), error);
      }
    }
  }

  boost::asio::io_context io_;
  tcp::acceptor acceptor_{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::vector<tcp::socket> calls_;
  Topology topology_;
  std::optional<LeaderLink> link_;
  int connections_ = 0;
  int losses_ = 0;
};

TEST_F(BadLine, ANodeThatTakesSecondsToAnswerIsReached) {
  open_link();
  answer_until_connected(3s);
}

TEST_F(BadLine, AMessageThatTakesLongToCrossIsNotBegunAgain) {
  open_link();
  ASSERT_NO_FATAL_FAILURE(answer_until_connected(0s));
  link_->send(protocol::publish_of(1, {{.payload = Bytes(std::size_t{1} << 20U)}}));
  std::array<char, 7000> portion{};
  for (int step = 0; step < 130 && losses_ == 0; ++step) {
    io_.run_for(100ms);
    for (tcp::socket& call : calls_) {
      if (call.available() > 0) call.read_some(boost::asio::buffer(portion));
    }
  }
  EXPECT_EQ(losses_, 0);
}

TEST_F(BadLine, AnOutdatedLinkCallsNoMore) {
  open_link();
  ASSERT_NO_FATAL_FAILURE(answer_until_connected(0s));
  topology_.outdated = true;
  calls_.clear();
  io_.run_for(500ms);
  boost::system::error_code error;
  acceptor_.accept(error);
  EXPECT_EQ(error, boost::asio::error::would_block);
}

TEST_F(BadLine, ANameThatIsNotAnsweredHoldsUpNoOther) {
  topology_.nodes[0].host = "live.test";
  topology_.nodes.push_back({"n1", "unanswered.test", topology_.nodes[0].port});
  topology_.shards[0].copies = {1, 0};
  open_link();
  answer_until_connected(0s);
}

TEST_F(BadLine, ANodeCanListenOnThePortThatTheKernelGaveToAClient) {
  // Another program's connection may have that port too.
  boost::system::error_code error = boost::asio::error::address_in_use;
  for (int tries = 0; tries < 100 && error; ++tries) {
    connections_ = 0;
    open_link();
    calls_.clear();
    ASSERT_NO_FATAL_FAILURE(answer_until_connected(0s));
    tcp::acceptor node{io_, tcp::v4()};
    node.set_option(tcp::socket::reuse_address{true});
    node.bind(calls_.back().remote_endpoint(error), error);
  }
  EXPECT_FALSE(error) << error.message();
}

}  // namespace
}  // namespace tw::client

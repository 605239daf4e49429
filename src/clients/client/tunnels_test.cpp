#include "client/tunnels.hpp"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "client/leader_link.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;

/// Stand-ins for four nodes, which refuse calls until they listen and then say nothing.
class ReturningNodes : public testing::Test {
 protected:
  ReturningNodes() {
    const tcp::endpoint anywhere{boost::asio::ip::address_v4::loopback(), 0};
    protocol::Overview overview{
        .shards = {{.copies = {0}, .spares = {1}}, {.copies = {3, 2, 1}, .realtime = true}}};
    while (nodes_.size() < 4) {
      nodes_.emplace_back(io_, tcp::v4()).bind(anywhere);
      overview.nodes.push_back({"node", "127.0.0.1", nodes_.back().local_endpoint().port()});
    }
    tcp::acceptor seed{io_, anywhere};
    thread_->run([&] {
      directory_.emplace(
          thread_->io, std::vector{Address{"127.0.0.1", seed.local_endpoint().port()}}, nullptr,
          DirectoryLink::Handlers{.ready = [this](const ClockSample&, bool) { ready_.set_value(); },
                                  .troubled = [](const std::string&) {}});
    });
    seed.accept(to_directory_);
    Bytes out;
    framing::append_frame(out, protocol::HelloReply{protocol::Welcome{}});
    framing::append_frame(out, protocol::Answer{overview});
    boost::asio::write(to_directory_, boost::asio::buffer(out.data(), out.size()));
    is_ready_.wait();
    thread_->run([&] { tunnels_.emplace(*thread_, *directory_, BadRadio{}); });
  }

  ~ReturningNodes() override {
    thread_->run([&] {
      calls_.clear();
      tunnels_.reset();
      directory_.reset();
    });
  }

  void call_all() {
    for (NodeId node = 0; node < nodes_.size(); ++node)
      calls_[node] = tunnels_->call(node, node == 0 ? 0 : 1, {nullptr, [this](const auto&) { ++refusals_; }});
  }

  /// Takes calls until one is for a tunnel, and not for the directory. False if that would have to wait.
  bool takes_tunnel(NodeId node) {
    Bytes hello;
    framing::append_frame(hello, protocol::Hello{.levels = directory_->topology().levels,
                                                 .federation = 0,
                                                 .purpose = protocol::TunnelPurpose{}});
    for (Bytes said(hello.size());;) {
      boost::system::error_code error;
      tcp::socket& call = taken_.emplace_back(nodes_[node].accept(error));
      if (error) return false;
      boost::asio::read(call, boost::asio::buffer(said.data(), said.size()), error);
      if (!error && said == hello) return true;
    }
  }

  boost::asio::io_context io_;
  std::vector<tcp::socket> taken_;
  std::vector<tcp::acceptor> nodes_;
  tcp::socket to_directory_{io_};
  std::promise<void> ready_;
  std::future<void> is_ready_ = ready_.get_future();
  std::shared_ptr<IoThread> thread_ = IoThread::start();
  std::optional<DirectoryLink> directory_;
  std::optional<Tunnels> tunnels_;
  std::map<NodeId, std::unique_ptr<Call>> calls_;
  std::atomic<std::size_t> refusals_ = 0;
};

TEST_F(ReturningNodes, AreDialledInTurnWithTheLikeliestLeaderFirstAndOnlyWhileTheyAreWanted) {
  thread_->run([&] { call_all(); });
  while (refusals_ < nodes_.size()) std::this_thread::sleep_for(1ms);
  for (tcp::acceptor& node : nodes_) node.listen();
  const Instant all_due = thread_->run([&] {
    call_all();
    calls_.erase(2);
    std::this_thread::sleep_for(20ms);
    return steady_now();
  });
  std::vector<tcp::socket> taken;
  for (const NodeId node : {3, 1, 0}) {
    taken.emplace_back(nodes_[node].accept());
    EXPECT_GE(steady_now() - all_due, (std::ssize(taken) - 1) * 50ms) << node;
  }
  nodes_[2].non_blocking(true);
  EXPECT_THROW(nodes_[2].accept(), boost::system::system_error);
}

TEST_F(ReturningNodes, ThatOnlyStandByOrHaveNoDeadlinesWaitUntilTheFleetHasItsLeaders) {
  thread_->run([&] { call_all(); });
  while (refusals_ < nodes_.size()) std::this_thread::sleep_for(1ms);
  for (tcp::acceptor& node : nodes_) node.listen();
  const Instant began = steady_now();
  thread_->run([&] {
    tunnels_->note_outage(1);
    call_all();
    calls_.erase(1);
    calls_[3] = tunnels_->call(3, 1, {nullptr, [](const auto&) {}}, Carrier::courier, true);
  });
  const tcp::socket leader = nodes_[2].accept();
  const tcp::socket without_deadlines = nodes_[0].accept();
  EXPECT_GE(steady_now() - began, 3s);
  const tcp::socket standing_by = nodes_[3].accept();
}

// A fleet's spools all call one node, whose queue of handshakes then takes seconds.
TEST_F(ReturningNodes, ACallInAQueueKeepsItsPlaceAndNoSpareIsCalledMeanwhile) {
  for (tcp::acceptor& node : nodes_) node.listen();
  const Instant began = steady_now();
  thread_->run([&] { calls_[0] = tunnels_->call(0, 0, {nullptr, [this](const auto&) { ++refusals_; }}); });
  while (!thread_->run([&] { return calls_[0]->reached(); })) std::this_thread::sleep_for(1ms);
  ASSERT_TRUE(takes_tunnel(0));
  auto link = thread_->run([&] {
    return std::make_unique<LeaderLink>(thread_->io, directory_->topology(), 0,
                                        LeaderLink::Options{.patience = 50ms, .tunnels = &*tunnels_},
                                        LeaderLink::Handlers{});
  });
  EXPECT_TRUE(takes_tunnel(1));
  EXPECT_GE(steady_now() - began, 10s);
  thread_->run([&] { link.reset(); });
  nodes_[0].non_blocking(true);
  EXPECT_TRUE(!takes_tunnel(0) || steady_now() - began >= 20s);
  EXPECT_EQ(refusals_, 0U);
}

TEST_F(ReturningNodes, AFollowerThatHasYetToAnswerIsNotCountedOnToTellOfATakeover) {
  std::shared_ptr<TakeoverWatch> watch = thread_->run([&] {
    nodes_[2].listen();
    calls_[3] = tunnels_->call(3, 1, {nullptr, [](const auto&) {}});
    std::shared_ptr<TakeoverWatch> made = tunnels_->watch(1);
    made->follow(3, {3, 2}, {3, 2});
    return made;
  });
  const tcp::socket silent = nodes_[2].accept();
  thread_->run([&] { EXPECT_FALSE(std::exchange(watch, nullptr)->covers(2)); });
}

}  // namespace
}  // namespace tw::client

#pragma once

// A large cluster on one port of loopback, for tests.

#include <netinet/tcp.h>
#include <atomic>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <random>
#include <thread>

#include "client/alarm.hpp"
#include "framing/frame.hpp"
#include "protocol/client_messages.hpp"
#include "protocol/directory.hpp"
#include "protocol/handshake.hpp"

namespace tw::client {

using namespace std::chrono_literals;

/// Answers for many nodes, each with one shard that follows the clock. It has one thread, and is slow.
class Crowd {
 public:
  /// One request in `upheaval` finds that its shard has just changed leaders.
  Crowd(std::uint32_t nodes, std::uint32_t upheaval) : shards_(nodes), upheaval_(upheaval) {
    shards_[0].decided_stop.number = 1;
    accept();
    thread_ = std::thread{[this] { io_.run(); }};
  }

  ~Crowd() { halt(); }
  Crowd(const Crowd&) = delete;
  Crowd& operator=(const Crowd&) = delete;

  [[nodiscard]] std::string address() const { return "127.0.0.1:" + std::to_string(port_); }

  /// No shard answers any longer, and `asked` runs instead. Call it before the first request.
  void freeze_shards(std::function<void()> asked) {
    boost::asio::post(io_, [this, asked = std::move(asked)] { asked_in_vain_ = asked; });
  }

  static constexpr FederateId late_port = 7;
  /// It is short of the stop for so many requests.
  void keep_a_port_late(std::size_t looks) { late_looks_ = looks; }

  /// Each shard has three copies, and a call to one takes that long. Call it before the first request.
  void slow_down_calls(Duration each) {
    boost::asio::post(io_, [this, each] { call_takes_ = each; });
  }

  /// The rest may be read after this.
  void halt() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

  [[nodiscard]] const std::vector<protocol::ShardStatus>& shards() const { return shards_; }
  [[nodiscard]] std::size_t exits() const { return exits_; }
  [[nodiscard]] std::size_t calls_to_shards() const { return calls_to_shards_; }
  /// The most connections that its callers had at once.
  [[nodiscard]] std::size_t most_calls() const { return most_calls_; }

 private:
  using Tcp = boost::asio::ip::tcp;

  struct Call {
    Tcp::socket socket;
    std::shared_ptr<const void> among_all;
    framing::FrameReader reader{protocol::max_handshake_bytes};
    std::optional<protocol::Hello> hello;
  };

  void accept() {
    acceptor_.async_accept([this](boost::system::error_code error, Tcp::socket socket) {
      if (!error) read(std::make_shared<Call>(Call{std::move(socket), open_calls_}));
      most_calls_ = std::max(most_calls_, open_calls_.use_count() - 1 + unaccepted_calls());
      accept();
    });
  }

  std::size_t unaccepted_calls() {
    tcp_info info{};
    socklen_t size = sizeof info;
    ::getsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info.tcpi_unacked;
  }

  void read(const std::shared_ptr<Call>& call) {
    const std::span<std::uint8_t> space = call->reader.space();
    call->socket.async_read_some(boost::asio::buffer(space.data(), space.size()),
                                 [this, call](boost::system::error_code error, std::size_t bytes) {
                                   if (error) return;
                                   call->reader.filled(bytes);
                                   Bytes out;
                                   while (const std::optional<ByteView> frame = call->reader.next())
                                     answer(*call, *frame, out);
                                   boost::asio::write(call->socket,
                                                      boost::asio::buffer(out.data(), out.size()), error);
                                   read(call);
                                 });
  }

  void answer(Call& call, ByteView frame, Bytes& out) {
    if (!call.hello) {
      call.hello = from_bytes<protocol::Hello>(frame);
      if (std::holds_alternative<protocol::ShardPurpose>(call.hello->purpose)) {
        ++calls_to_shards_;
        std::this_thread::sleep_for(call_takes_);
      }
      framing::append_frame(out, protocol::HelloReply{protocol::Welcome{}});
    } else if (const auto* purpose = std::get_if<protocol::ShardPurpose>(&call.hello->purpose)) {
      if (asked_in_vain_) return asked_in_vain_();
      framing::append_frame(out, serve(shards_.at(purpose->shard), from_bytes<protocol::Request>(frame)));
    } else {
      framing::append_frame(out, direct(from_bytes<protocol::Question>(frame)));
    }
  }

  protocol::Reply serve(protocol::ShardStatus& shard, const protocol::Request& request) {
    std::this_thread::sleep_for(100us);
    if (std::holds_alternative<protocol::Ping>(request))
      return protocol::Leadership{.serving = true, .term = shard.term};
    shard.serving = true;
    shard.now = steady_now() - began_;
    shard.furthest = std::max(shard.furthest, std::min(Tag{shard.now}, shard.stop.value_or(Tag::never())));
    shard.activity = static_cast<std::uint64_t>(shard.furthest.time.count());
    if (random_() % upheaval_ == 0) {
      ++shard.term;
      shard.at_rest = shard.drained = false;
      return random_() % 2 == 0 ? protocol::Reply{protocol::NotLeader{}} : shard;
    }
    if (shard.stop == shard.furthest && late_looks_ > 0 && !shard.decided_stop.has_taken_place) --late_looks_;
    shard.awaits_client = late_looks_ > 0;
    shard.late_ports.assign(shard.awaits_client ? 1 : 0, late_port);
    const auto* stop = std::get_if<protocol::StopAt>(&request);
    if (stop != nullptr && stop->tag >= shard.furthest) shard.stop = stop->tag;
    if (shard.decided_stop.number != 0) shard.decided_stop.tag = shard.stop;
    if (const auto* end = std::get_if<protocol::ConcludeStop>(&request))
      shard.decided_stop = {1, shard.stop, true, end->ending};
    shard.stop_agreed = shard.stop.has_value();
    shard.at_rest = shard.drained = shard.stop == shard.furthest;
    return shard;
  }

  protocol::Answer direct(const protocol::Question& question) {
    if (const auto* exit = std::get_if<protocol::Exit>(&question)) {
      ++exits_;
      return protocol::Exiting{exit->outcome};
    }
    protocol::Overview overview;
    for (NodeId node = 0; node < shards_.size(); ++node) {
      overview.nodes.push_back({"node" + std::to_string(node), "127.0.0.1", port_});
      overview.shards.push_back({.copies = {node}, .makes_every_tick = true});
      for (NodeId next = node + 1; next < node + 3 && call_takes_ > 0s; ++next)
        overview.shards.back().copies.push_back(static_cast<NodeId>(next % shards_.size()));
    }
    return overview;
  }

  boost::asio::io_context io_;
  Tcp::acceptor acceptor_{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  Instant began_ = steady_now();
  std::vector<protocol::ShardStatus> shards_;
  std::uint32_t upheaval_;
  std::mt19937 random_{1};
  Duration call_takes_{};
  std::atomic<std::size_t> late_looks_ = 0;
  std::size_t exits_ = 0;
  std::size_t calls_to_shards_ = 0;
  std::shared_ptr<const void> open_calls_ = std::make_shared<char>();
  std::size_t most_calls_ = 0;
  std::function<void()> asked_in_vain_;
  std::thread thread_;
};

}  // namespace tw::client

#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <map>
#include <thread>

#include "net/twin_port_fixture.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::test {

/// A forwarded port on loopback, for TCP and UDP, in front of one of the test's nodes.
class Forwarder {
 public:
  /// The node listens here, so the address that it gives clients leads nowhere.
  static constexpr const char* node_host = "127.0.0.2";

  /// With `mends`, it takes the address that the node gives clients.
  explicit Forwarder(std::uint16_t target, bool mends = false) : target_(target) {
    if (mends) {
      acceptor_ = Tcp::acceptor{io_, {loopback_, target}};
      inward_ = Udp::socket{io_, {loopback_, target}};
    } else {
      net::bind_twin(acceptor_, inward_);
    }
    port_ = acceptor_.local_endpoint().port();
    acceptor_.non_blocking(true);
    thread_ = std::jthread{[this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::microseconds{200})) relay();
    }};
  }

  [[nodiscard]] std::uint16_t port() const { return port_; }

  std::atomic<bool> passes_tcp = true;
  std::atomic<bool> passes_udp = true;
  /// Each datagram then comes with a damaged copy, and with an old one from another address.
  std::atomic<bool> meddles = false;
  /// Datagrams come from a new address, and those to the old one are lost.
  std::atomic<bool> moves = false;
  std::atomic<std::size_t> answers_to_stranger = 0;

 private:
  using Tcp = boost::asio::ip::tcp;
  using Udp = boost::asio::ip::udp;

  void relay() {
    boost::system::error_code error;
    if (Tcp::socket call = acceptor_.accept(error); !error) {
      auto& ends = streams_.emplace_back(std::array{std::move(call), Tcp::socket{io_}});
      ends[1].connect({node_host_, target_}, error);
    }
    if (passes_tcp)
      std::erase_if(streams_,
                    [this](auto& ends) { return !pass(ends[0], ends[1]) || !pass(ends[1], ends[0]); });
    if (moves) {
      outward_.clear();
      moves = false;
    }
    Udp::endpoint from;
    while (const std::optional<Bytes> datagram = read(inward_, from)) {
      if (meddles && !earlier_.empty()) send(stranger_, earlier_, {node_host_, target_});
      earlier_ = *datagram;
      send(outward_.try_emplace(from, io_, Udp::endpoint{loopback_, 0}).first->second, *datagram,
           {node_host_, target_});
    }
    for (auto& [client, socket] : outward_) {
      while (const std::optional<Bytes> datagram = read(socket, from)) send(inward_, *datagram, client);
    }
    while (read(stranger_, from)) ++answers_to_stranger;
  }

  /// False once it has closed.
  bool pass(Tcp::socket& from, Tcp::socket& to) {
    const ssize_t size = ::recv(from.native_handle(), space_.data(), space_.size(), MSG_DONTWAIT);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    boost::system::error_code error;
    boost::asio::write(to, boost::asio::buffer(space_.data(), size), error);
    return !error;
  }

  std::optional<Bytes> read(Udp::socket& socket, Udp::endpoint& from) {
    if (socket.available() == 0) return std::nullopt;
    return copy_of(ByteView{space_}.first(socket.receive_from(boost::asio::buffer(space_), from)));
  }

  void send(Udp::socket& socket, const Bytes& datagram, const Udp::endpoint& to) const {
    if (!passes_udp) return;
    Bytes damaged = datagram;
    damaged[damaged.size() / 2] ^= 1U;
    if (meddles) socket.send_to(boost::asio::buffer(damaged), to);
    socket.send_to(boost::asio::buffer(datagram), to);
  }

  std::uint16_t target_;
  boost::asio::ip::address loopback_ = boost::asio::ip::address_v4::loopback();
  boost::asio::ip::address node_host_ = boost::asio::ip::make_address(node_host);
  boost::asio::io_context io_;
  Tcp::acceptor acceptor_{io_, {loopback_, 0}};
  std::uint16_t port_ = 0;
  Udp::socket inward_{io_, Udp::v4()};
  Udp::socket stranger_{io_, {loopback_, 0}};
  std::list<std::array<Tcp::socket, 2>> streams_;
  std::map<Udp::endpoint, Udp::socket> outward_;  // By client.
  Bytes earlier_;
  Bytes space_ = Bytes(65'536);
  std::jthread thread_;
};

}  // namespace tw::test

#pragma once

// Three nodes on loopback, for tests.

#include <gmock/gmock.h>

#include <boost/asio/write.hpp>
#include <thread>

#include "base/error.hpp"
#include "net/listener.hpp"
#include "net/transport.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::net {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

inline ByteView view(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

/// A frame that begins with "parcel" is one between shards.
inline Flow one_flow(ByteView head) {
  const bool is_parcel =
      std::ranges::equal(head.first(std::min<std::size_t>(head.size(), 6)), view("parcel"));
  return is_parcel ? Flow{static_cast<std::uint8_t>(shard::Envelope::Kind::parcel)} << 56U : 0;
}

/// A node with one worker, which writes down what happens to it.
struct TestNode : Receiver {
  explicit TestNode(NodeId id, std::uint16_t port = 0)
      : station{.federation = 42,
                .plan = 7,
                .node = id,
                .now = [this] { return clock; },
                .warn = [this](const std::string& text) { warnings.push_back(text); }},
        listener(loop, station, "127.0.0.1", port, std::bind_front(&TestNode::route, this)) {}

  std::optional<std::string> route(const protocol::Hello& hello, Stream& stream) {
    if (const auto* peer = std::get_if<protocol::PeerPurpose>(&hello.purpose)) {
      transport.answer_peer(*peer, std::move(stream));
    } else {
      transport.answer_client(std::get<protocol::ShardPurpose>(hello.purpose).shard, std::move(stream),
                              std::make_shared<protocol::Permit>());
    }
    return std::nullopt;
  }

  void on_peer_frame(WorkerAddress from, ByteView frame) override {
    const std::string text{frame.begin(), frame.end()};
    if (text == "nonsense") throw DecodeError("it is nonsense");
    frames.push_back(fmt::format("{}.{}: {}", from.node, from.worker, text));
  }
  void on_peer_connected(WorkerAddress peer) override {
    events.push_back(fmt::format("connected {}", peer.node));
  }
  void on_peer_lost(WorkerAddress peer) override { events.push_back(fmt::format("lost {}", peer.node)); }
  void on_client_frame(std::uint64_t client, ShardId shard, ByteView frame,
                       const protocol::Permit& /*permit*/) override {
    frames.push_back(fmt::format("client {} to {}: {}", client, shard, from_bytes<std::string>(frame)));
  }
  void on_client_closed(std::uint64_t client, ShardId /*shard*/) override {
    events.push_back(fmt::format("closed {}", client));
  }

  void send(NodeId to, std::string_view text) { transport.send(WorkerAddress{to, 0}, view(text), nullptr); }

  Time clock{};
  std::vector<std::string> frames;
  std::vector<std::string> events;
  std::vector<std::string> warnings;
  Station station;
  EventLoop loop;
  Transport transport{loop, station, 0, *this, one_flow};
  Listener listener;
  Udp::socket udp_port{loop.io()};  // As a real node's edge holds it.
};

class Network : public testing::Test {
 protected:
  Network() {
    for (NodeId id = 0; id < nodes_.size(); ++id)
      cluster_.nodes.push_back({fmt::format("n{}", id), "127.0.0.1", start(id)});
    for (auto& node : nodes_) node->station.nodes.set(NodeMap{cluster_});
  }

  TestNode& node(NodeId id) { return *nodes_[id]; }

  /// Returns its port. If another program had that for UDP, the node's links would stay on TCP.
  std::uint16_t start(NodeId id) {
    for (ErrorCode taken;;) {
      TestNode& fresh = nodes_[id].emplace(id);
      open_shared(fresh.udp_port, fresh.listener.address().address());
      fresh.udp_port.bind({fresh.listener.address().address(), fresh.listener.port()}, taken);
      if (!taken) return fresh.listener.port();
    }
  }

  void misdirect(NodeId caller, NodeId called, std::uint16_t port) {
    Cluster believed = cluster_;
    believed.nodes[called].port = port;
    node(caller).station.nodes.set(NodeMap{believed});
  }

  void restart(NodeId id) {
    cluster_.nodes[id].port = start(id);
    node(id).station.nodes.set(NodeMap{cluster_});
  }

  void run_until(const std::function<bool()>& done) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!done()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      for (auto& node : nodes_) {
        if (!node || &*node == frozen_) continue;
        node->transport.flush();
        node->loop.turn(100us);
      }
    }
  }

  void connect(NodeId from, NodeId to) {
    node(from).transport.keep_connected({to, 0});
    run_until([&] { return !node(from).events.empty() && !node(to).events.empty(); });
  }

  /// Node 0's first complaint about node 1, while its link to node 2 works.
  std::string complaint() {
    node(0).send(1, "never arrives");
    node(0).send(2, "arrives");
    run_until([&] { return !node(0).warnings.empty() && !node(2).frames.empty(); });
    EXPECT_THAT(node(1).frames, IsEmpty());
    EXPECT_THAT(node(0).events, ElementsAre("connected 2"));
    return node(0).warnings.at(0);
  }

  Tcp::socket call(NodeId id, const Bytes& bytes) {
    Tcp::socket socket{io_};
    socket.connect({asio::ip::address_v4::loopback(), node(id).listener.port()});
    asio::write(socket, asio::buffer(bytes.data(), bytes.size()));
    return socket;
  }

  template <class... Values>
  static Bytes framed(const Values&... values) {
    Bytes bytes;
    (framing::append_frame(bytes, values), ...);
    return bytes;
  }

  protocol::HelloReply reply_on(Tcp::socket& socket) {
    run_until([&] { return socket.available() > 0; });
    framing::FrameReader reader{protocol::max_handshake_bytes};
    const auto space = reader.space();
    reader.filled(socket.read_some(asio::buffer(space.data(), space.size())));
    return from_bytes<protocol::HelloReply>(reader.next().value());
  }

  asio::io_context io_;
  Cluster cluster_;
  std::array<std::optional<TestNode>, 3> nodes_;
  TestNode* frozen_ = nullptr;
};

inline const protocol::Hello client_hello{.purpose = protocol::ShardPurpose{5}};

}  // namespace tw::net

// A client with a certificate and no manners, for measuring what one costs a local cluster's deadlines.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <numeric>
#include <thread>

#include "net/connection.hpp"
#include "protocol/client_messages.hpp"
#include "protocol/handshake.hpp"

namespace {

using namespace tw;
using namespace std::chrono_literals;

struct Options {
  std::string identity;
  std::string manner;
  std::uint16_t port = 0;
  ShardId shards = 1;
  int connections = 1;
  std::uint32_t channels = 100;
  int seconds = 5;
};

class Flood {
 public:
  explicit Flood(Options options)
      : options_(std::move(options)), credentials_(std::make_shared<trust::Credentials>(options_.identity)) {}

  void run() {
    for (int i = 0; i < options_.connections; ++i) {
      for (ShardId shard = 0; shard < options_.shards; ++shard) call(shard);
      loop_.turn({});
    }
    const Duration end = net::monotonic() + options_.seconds * 1s;
    for (Duration again = {}; net::monotonic() < end; loop_.turn(1ms)) {
      if (options_.manner == "status") ask_each(protocol::Ping{}, 1000);
      if (net::monotonic() < again) continue;
      again = options_.manner == "history" ? net::monotonic() + 1s : forever;
      if (options_.manner != "status") ask_each(subscription(), 1);
    }
    fmt::print("took {} frames and {} MB; {} connections were ended\n", frames_, bytes_ / 1'000'000, ended_);
  }

 private:
  void call(ShardId shard) {
    net::Tcp::socket socket{loop_.io()};
    socket.connect({net::asio::ip::address_v4::loopback(), options_.port});
    net::Stream stream{std::move(socket), framing::FrameReader{net::max_unsent_bytes},
                       std::make_unique<trust::Session>(credentials_, trust::Session::Side::caller)};
    const auto on_frame = [this](ByteView frame) {
      ++frames_;
      bytes_ += frame.size();
    };
    const auto& connection = connections_.emplace_back(net::Connection::open(
        loop_, std::move(stream), {on_frame, [this](const std::string&, bool) { ++ended_; }}));
    connection->send(to_bytes(protocol::Hello{.purpose = protocol::ShardPurpose{shard}}));
    for (const int ended = ended_; !connection->is_secured() && ended == ended_;) loop_.turn(1ms);
    connection->flush();
  }

  [[nodiscard]] protocol::Subscribe subscription() const {
    protocol::Subscribe request{
        .channels = std::vector<std::uint32_t>(options_.channels),
        .start = options_.manner == "history" ? protocol::Start::earliest : protocol::Start::now};
    std::iota(request.channels.begin(), request.channels.end(), 0);
    return request;
  }

  void ask_each(const protocol::Request& request, int times) {
    const Bytes frame = to_bytes(request);
    for (const auto& connection : connections_) {
      for (int i = connection->unsent() == 0 ? times : 0; i > 0; --i) connection->send(frame);
    }
    if (options_.manner != "deaf") return;
    loop_.flush();
    std::this_thread::sleep_for(options_.seconds * 1s);
  }

  Options options_;
  std::shared_ptr<trust::Credentials> credentials_;
  net::EventLoop loop_;
  std::vector<std::shared_ptr<net::Connection>> connections_;
  std::uint64_t frames_ = 0;
  std::uint64_t bytes_ = 0;
  int ended_ = 0;
};

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app{"Floods one node on this host's loopback."};
  app.add_option("manner", options.manner,
                 "status: ask for it without pause; live: subscribe; deaf: subscribe and never read; "
                 "history: subscribe from the start, anew each second")
      ->required()
      ->check(CLI::IsMember({"status", "live", "deaf", "history"}));
  app.add_option("--identity", options.identity, "A client's certificate")->required();
  app.add_option("--port", options.port, "The node's port")->required();
  app.add_option("--shards", options.shards, "Calls the first so many");
  app.add_option("--connections", options.connections, "To each shard");
  app.add_option("--channels", options.channels, "Subscribes to the first so many outputs of each");
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, argc, argv);
  Flood{options}.run();
} catch (const std::exception& error) {
  fmt::print(stderr, "client_flood: {}\n", error.what());
  return 1;
}

#include "net/listener.hpp"

#include "base/error.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration time_to_say_hello = 5s;

Tcp::resolver::results_type resolve(const std::string& host, std::uint16_t port) {
  asio::io_context io;
  ErrorCode error;
  auto endpoints =
      Tcp::resolver{io}.resolve(host, std::to_string(port), Tcp::resolver::numeric_service, error);
  if (error) throw Error("cannot find the host {}: {}", host, error.message());
  return endpoints;
}

}  // namespace

bool is_loopback(const std::string& host) {
  return std::ranges::all_of(resolve(host, 0),
                             [](const auto& entry) { return entry.endpoint().address().is_loopback(); });
}

void reject(Stream stream, const std::string& reason) {
  Bytes frame;
  append_frame(frame, protocol::HelloReply{protocol::Rejection{reason}});
  ErrorCode ignored;  // A caller that has gone needs no reason.
  stream.socket.write_some(asio::buffer(frame.data(), frame.size()), ignored);
}

Listener::Listener(EventLoop& loop, const Station& station, const std::string& host, std::uint16_t port,
                   Route route)
    : loop_(loop),
      station_(station),
      route_(std::move(route)),
      acceptor_(loop.io()),
      retry_(loop.io()),
      sweep_(loop.io()) {
  try {
    acceptor_ = Tcp::acceptor{loop.io(), resolve(host, port).begin()->endpoint()};
  } catch (const boost::system::system_error& error) {
    throw Error("cannot listen on {}:{}: {}", host, port, error.code().message());
  }
  accept();
  drop_silent_callers();
}

Listener::~Listener() {
  for (const Call& call : calls_) call.connection->close();
}

void Listener::accept() {
  acceptor_.async_accept([this](ErrorCode error, Tcp::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (error) {
      station_.warn(fmt::format("cannot take a connection: {}", error.message()));
      retry_.expires_after(100ms);
      return retry_.async_wait([this](ErrorCode cancelled) {
        if (!cancelled) accept();
      });
    }
    const auto call =
        calls_.insert(calls_.end(), {.from = socket.remote_endpoint(error).address().to_string(),
                                     .due = std::chrono::steady_clock::now() + time_to_say_hello});
    const auto on_closed = [this, call](const std::string& /*reason*/, bool fault) {
      if (fault)
        station_.warn(fmt::format("turned away {}: it does not speak Tagwarden's protocol", call->from));
      calls_.erase(call);
    };
    call->connection =
        Connection::open(loop_, {std::move(socket), FrameReader{protocol::max_handshake_bytes}},
                         {[this, call](ByteView frame) { on_hello(call, frame); }, on_closed});
    accept();
  });
}

void Listener::on_hello(std::list<Call>::iterator call, ByteView frame) {
  std::optional<std::string> objection = objection_to(frame);
  Stream stream = call->connection->release();  // The frame's bytes move with it.
  if (!objection) objection = route_(from_bytes<protocol::Hello>(frame), stream);
  if (objection) {
    station_.warn(fmt::format("turned away {}: {}", call->from, *objection));
    reject(std::move(stream), *objection);
  }
  calls_.erase(call);
}

std::optional<std::string> Listener::objection_to(ByteView frame) const {
  protocol::Hello hello;
  try {
    ByteView front = frame;
    decode(front, hello.magic);
    decode(front, hello.version);
    if (hello.magic != protocol::magic) return "the caller does not speak Tagwarden's protocol";
    if (hello.version != protocol::version) {
      return fmt::format("the caller speaks protocol version {} and the node version {}", hello.version,
                         protocol::version);
    }
    hello = from_bytes<protocol::Hello>(frame);
  } catch (const DecodeError& error) {
    return fmt::format("the caller's greeting is malformed: {}", error.what());
  }

  const auto* peer = std::get_if<protocol::PeerPurpose>(&hello.purpose);
  if ((peer || hello.federation) && hello.federation != station_.federation) {
    return fmt::format("the node belongs to another federation ({:016x}; the caller's is {:016x})",
                       station_.federation, hello.federation.value_or(0));
  }
  if (!peer) return std::nullopt;
  if (peer->plan != station_.plan) return "the two nodes were created from different plans";
  if (peer->to.node != station_.node) {
    return fmt::format("the address is node {}'s, but the caller's cluster file gives it to another",
                       station_.cluster.nodes[station_.node].name);
  }
  const auto& nodes = station_.cluster.nodes;
  if (peer->from.node == station_.node || peer->from.node >= nodes.size() ||
      peer->from.worker > nodes[peer->from.node].threads) {
    return "the caller is none of the cluster's other workers";
  }
  return std::nullopt;
}

void Listener::drop_silent_callers() {
  while (!calls_.empty() && calls_.front().due < std::chrono::steady_clock::now()) {
    calls_.front().connection->close();
    calls_.pop_front();
  }
  sweep_.expires_after(1s);
  sweep_.async_wait([this](ErrorCode cancelled) {
    if (!cancelled) drop_silent_callers();
  });
}

}  // namespace tw::net

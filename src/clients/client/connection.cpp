#include "client/connection.hpp"

#include <netinet/tcp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

#include "base/error.hpp"
#include "client/fork_guard.hpp"
#include "client/handshake_pace.hpp"
#include "framing/dial.hpp"
#include "framing/inlet.hpp"
#include "trust/local_user.hpp"

namespace tw::client {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t most_read_at_once = std::size_t{256} << 10U;

}  // namespace

/// Outlives its Connection for as long as an operation is under way.
class Connection::Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(boost::asio::io_context& io, std::shared_ptr<trust::Credentials> credentials,
         const Topology* expected, Handlers handlers)
      : socket_(io),
        pace_(HandshakePace::of(io)),
        credentials_(std::move(credentials)),
        expected_(expected),
        handlers_(std::move(handlers)) {}

  ~Socket() {
    const auto no_fork = hold_off_forks();
    session_.reset();
  }
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;

  void connect(boost::asio::io_context& io, const Address& address) {
    // A handler may destroy the Connection, and nothing else keeps this alive yet.
    const auto connected = [this](tcp::socket socket) { shared_from_this()->begin(std::move(socket)); };
    const auto failed = [this](framing::Dial::Failure failure, const std::string& cause) {
      refused = failure == framing::Dial::Failure::beyond_loopback;
      shared_from_this()->fail(cause);
    };
    dial_.emplace(io, framing::Dial::Target{address.host, address.port, !credentials_},
                  framing::Dial::Handlers{connected, failed});
  }

  void close() {
    closed_ = true;
    error_code ignored;
    dial_.reset();
    socket_.shutdown(tcp::socket::shutdown_send, ignored);  // A child of `fork` may hold it open.
    socket_.close(ignored);
  }

  // A failed write is left for the read to report, since replies may still be waiting in the socket.
  void flush() {
    if (!connected_ || closed_ || !writing_.empty()) return;
    if (session_ && session_->peer() && !session_->lapsed() && !outgoing.empty()) {
      const auto no_fork = hold_off_forks();
      session_->seal(outgoing);
      outgoing.clear();
    }
    std::swap(writing_, session_ ? session_->outgoing : welcome ? outgoing : keyless_hello);
    if (writing_.empty()) return;
    boost::asio::async_write(socket_, boost::asio::buffer(writing_.data(), writing_.size()),
                             [self = shared_from_this()](error_code error, std::size_t) {
                               if (error) return;
                               self->writing_.clear();
                               self->flush();
                             });
  }

  void read() {
    if (!connected_ || closed_ || paused || reading_) return;
    reading_ = true;
    const std::span<std::uint8_t> space = session_ ? inlet_.space(most_read_at_once) : reader_.space();
    socket_.async_read_some(boost::asio::buffer(space.data(), space.size()),
                            [self = shared_from_this()](error_code error, std::size_t bytes) {
                              if (self->failed(error)) return;
                              self->receive(bytes);
                              self->reading_ = false;
                              self->read();
                            });
  }

  [[nodiscard]] bool connected() const { return connected_; }
  [[nodiscard]] bool has_closed() const { return closed_; }
  void set_handlers(Handlers handlers) { handlers_ = std::move(handlers); }

  [[nodiscard]] std::shared_ptr<const trust::Peer> peer() const {
    return session_ ? session_->peer() : nullptr;
  }
  tcp::socket& socket() { return socket_; }

  Duration since_acknowledged() {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (!connected_ || ::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
      return forever;
    return std::chrono::milliseconds{info.tcpi_last_ack_recv};
  }

  Bytes outgoing;
  Bytes keyless_hello;  // It goes alone: only the answer shows who has taken the call.
  bool can_wait = false;
  bool paused = false;
  bool refused = false;
  bool has_spoken = false;
  Instant heard_at = steady_now();
  std::optional<protocol::Welcome> welcome;

 private:
  void begin(tcp::socket socket) {
    socket_ = std::move(socket);
    error_code error;
    socket_.set_option(tcp::no_delay(true), error);
    if (failed(error)) return;
    connected_ = true;
    probe_host(true);
    heard_at = steady_now();
    if (credentials_) {
      const auto no_fork = hold_off_forks();
      session_.emplace(credentials_, trust::Session::Side::caller, can_wait);
    }
    if (session_) decrypt(0);
    flush();
    read();
  }

  /// The host's answers tell a call that waits in the node's queue from one whose path is dead.
  void probe_host(bool does) {
    constexpr int seconds = 1;
    for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
      ::setsockopt(socket_.native_handle(), IPPROTO_TCP, option, &seconds, sizeof seconds);
    error_code ignored;
    socket_.set_option(tcp::socket::keep_alive{does}, ignored);
  }

  void decrypt(std::size_t bytes) {
    if (session_->lapsed()) return fail(lapsed_node);
    try {
      const auto no_fork = hold_off_forks();
      inlet_.pour(bytes, *session_, reader_);
    } catch (const Error& error) {
      return refuse(error.what());
    }
    flush();
  }

  void receive(std::size_t bytes) {
    has_spoken = true;
    if (!welcome) pace_.note_step(steady_now() - heard_at);
    heard_at = steady_now();
    if (session_) {
      decrypt(bytes);
    } else {
      reader_.filled(bytes);
    }
    try {
      while (!closed_) {
        const std::optional<ByteView> frame = reader_.next();
        if (!frame) break;
        if (welcome) {
          handlers_.frame(*frame);
        } else {
          greet(from_bytes<protocol::HelloReply>(*frame));
        }
      }
    } catch (const DecodeError& error) {
      fail(std::string(foreign_protocol) + error.what());
    }
  }

  void greet(const protocol::HelloReply& reply) {
    if (const auto* rejection = std::get_if<protocol::Rejection>(&reply)) return refuse(rejection->reason);
    if (!session_) {
      const trust::LocalUser user = trust::user_behind(trust::Ends{socket_});
      if (!user.is_trusted())
        return user.id ? refuse(user.objection_as_listener()) : fail(user.objection_as_listener());
    }
    welcome = std::get<protocol::Welcome>(reply);
    if (!protocol::versions.has(welcome->version))
      return refuse(fmt::format("it chose protocol version {}, which was not offered", welcome->version));
    if (expected_ != nullptr && expected_->plan != welcome->plan) {
      if (welcome->generation > expected_->generation) std::atomic_ref{expected_->outdated} = true;
      return fail(expected_->outdated ? outdated_client : "it has missed a change to the federation");
    }
    if (session_ && expected_ != nullptr && !is_named(session_->peer()->name))
      return refuse(fmt::format("its certificate is {}'s", session_->peer()->label()));
    probe_host(false);
    reader_.set_limit(max_reply_bytes);
    flush();
  }

  [[nodiscard]] bool is_named(const std::string& name) const {
    return welcome->node < expected_->nodes.size() && expected_->nodes[welcome->node].name == name;
  }

  void refuse(const std::string& cause) {
    refused = true;
    fail(cause);
  }

  bool failed(error_code error) {
    if (error) fail(error == boost::asio::error::eof ? "it closed the connection" : error.message());
    return closed_;
  }

  void fail(const std::string& cause) {
    if (closed_) return;
    close();
    handlers_.closed(cause);
  }

  std::optional<framing::Dial> dial_;
  tcp::socket socket_;
  HandshakePace& pace_;
  std::shared_ptr<trust::Credentials> credentials_;
  std::optional<trust::Session> session_;
  framing::Inlet inlet_;
  const Topology* expected_;
  Handlers handlers_;
  framing::FrameReader reader_{protocol::max_handshake_bytes};
  Bytes writing_;
  bool connected_ = false;
  bool reading_ = false;
  bool closed_ = false;
};

Connection::Connection(boost::asio::io_context& io, const Address& address, Purpose purpose,
                       const std::shared_ptr<trust::Credentials>& credentials, const Topology* expected,
                       Handlers handlers, std::optional<Levels> levels) {
  protocol::Hello hello{.levels = levels, .purpose = std::move(purpose)};
  if (expected != nullptr) hello.federation = expected->federation;
  if (expected != nullptr && !levels) hello.levels = expected->levels;
  socket_ = std::make_shared<Socket>(io, credentials, expected, std::move(handlers));
  framing::append_frame(credentials ? socket_->outgoing : socket_->keyless_hello, hello);
  socket_->connect(io, address);
}

Connection::~Connection() { socket_->close(); }

void Connection::let_others_go_first() { socket_->can_wait = true; }

Bytes& Connection::outgoing() { return socket_->outgoing; }

void Connection::flush() { socket_->flush(); }

void Connection::pause(bool paused) {
  if (socket_->paused == paused) return;
  socket_->paused = paused;
  socket_->heard_at = steady_now();
  socket_->read();
}

Duration Connection::silence() const {
  return socket_->paused ? Duration{} : steady_now() - socket_->heard_at;
}

Duration Connection::dead_air() const { return std::min(silence(), socket_->since_acknowledged()); }

bool Connection::reached() const { return socket_->connected(); }

void Connection::set_handlers(Handlers handlers) { socket_->set_handlers(std::move(handlers)); }

bool Connection::has_closed() const { return socket_->has_closed(); }

std::shared_ptr<const trust::Peer> Connection::peer() const { return socket_->peer(); }

tcp::socket& Connection::socket() { return socket_->socket(); }

bool Connection::has_spoken() const { return socket_->has_spoken; }

bool Connection::refused() const { return socket_->refused; }

const protocol::Welcome& Connection::welcome() const { return *socket_->welcome; }

}  // namespace tw::client

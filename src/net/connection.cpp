#include "net/connection.hpp"

#include <netinet/tcp.h>

#include "base/error.hpp"

namespace tw::net {
namespace {

// More than a socket's buffer holds, so a round takes all that had arrived, yet a flood cannot keep the
// thread from its work. A short read counts as a long one for the same reason.
constexpr std::size_t most_read_per_round = std::size_t{8} << 20U;
constexpr std::size_t least_cost_of_read = std::size_t{256} << 10U;

void set_tcp_option(Tcp::socket& socket, int option, int value) {
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof value);
}

/// A socket belongs to one loop, so its descriptor moves to a new one.
Tcp::socket moved_to(EventLoop& loop, Tcp::socket socket) {
  ErrorCode ignored;  // A socket that is broken already fails its first read.
  const Tcp protocol = socket.local_endpoint(ignored).protocol();
  Tcp::socket moved{loop.io()};
  moved.assign(protocol, socket.release(ignored), ignored);
  moved.non_blocking(true, ignored);
  moved.set_option(Tcp::no_delay{true}, ignored);
  moved.set_option(Tcp::socket::keep_alive{true}, ignored);
  set_tcp_option(moved, TCP_KEEPIDLE, 30);
  set_tcp_option(moved, TCP_KEEPINTVL, 5);
  return moved;
}

}  // namespace

Connection::Connection(EventLoop& loop, Stream stream, Handlers handlers)
    : loop_(loop),
      stream_{moved_to(loop, std::move(stream.socket)), std::move(stream.reader)},
      handlers_(std::move(handlers)) {}

std::shared_ptr<Connection> Connection::open(EventLoop& loop, Stream stream, Handlers handlers) {
  auto connection = std::make_shared<Connection>(loop, std::move(stream), std::move(handlers));
  loop.post([connection] { connection->on_read({}, 0); });
  return connection;
}

bool Connection::send(ByteView head, const SharedBytes& body) {
  if (queue_.size() > max_unsent_bytes) return false;
  queue_.push(head, body);
  flush_later();
  return true;
}

void Connection::take_over(SendQueue queue) {
  invariant(queue_.size() == 0, "a connection takes over a queue only when its own is empty");
  queue_ = std::move(queue);
  flush_later();
}

void Connection::give_up_after(Duration silence) {
  set_tcp_option(stream_.socket, TCP_USER_TIMEOUT,
                 static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(silence).count()));
}

void Connection::close() {
  closed_ = true;
  ErrorCode ignored;
  stream_.socket.close(ignored);
  queue_ = {};
}

Stream Connection::release() {
  closed_ = true;
  return std::move(stream_);
}

void Connection::fail(std::string reason) {
  if (failure_.empty()) failure_ = std::move(reason);
  ErrorCode ignored;
  stream_.socket.close(ignored);  // The read that is under way, or the next one, reports it.
  queue_ = {};
}

void Connection::flush_later() {
  if (!std::exchange(flush_due_, true)) loop_.flush_later(shared_from_this());
}

void Connection::flush() {
  flush_due_ = false;
  while (queue_.size() > 0 && !closed_) {
    ErrorCode error;
    const std::size_t written = stream_.socket.write_some(queue_.front(), error);
    if (error == asio::error::would_block) {
      flush_due_ = true;
      stream_.socket.async_wait(Tcp::socket::wait_write, [self = shared_from_this()](ErrorCode failed) {
        if (!failed) self->flush();
      });
      return;
    }
    if (error) return fail(error.message());
    queue_.pop(written);
  }
}

void Connection::resume() {
  if (!closed_) read();
}

void Connection::read() {
  const std::span<std::uint8_t> space = stream_.reader.space();
  stream_.socket.async_read_some(
      asio::buffer(space.data(), space.size()),
      [self = shared_from_this()](ErrorCode error, std::size_t bytes) { self->on_read(error, bytes); });
}

void Connection::on_read(ErrorCode error, std::size_t bytes) {
  if (closed_) return;
  if (!failure_.empty()) return report_closed(failure_, false);
  if (error == asio::error::eof) return report_closed("it closed the connection", false);
  if (error) return report_closed(error.message(), false);

  stream_.reader.filled(bytes);
  deliver();
  if (closed_) return;

  if (std::exchange(round_, loop_.round()) != loop_.round()) read_in_round_ = 0;
  read_in_round_ += std::max(bytes, least_cost_of_read);
  if (read_in_round_ >= most_read_per_round) return loop_.resume_next_round(shared_from_this());
  read();
}

void Connection::deliver() {
  while (!closed_) {
    std::optional<ByteView> frame;
    try {
      frame = stream_.reader.next();
    } catch (const DecodeError& error) {
      return report_closed(error.what(), true);
    }
    if (!frame) return;
    handlers_.frame(*frame);
  }
}

void Connection::report_closed(const std::string& reason, bool fault) {
  close();
  handlers_.closed(reason, fault);
}

}  // namespace tw::net

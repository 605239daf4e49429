#include "net/connection.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>

#include "base/error.hpp"

namespace tw::net {
namespace {

// More than a socket's buffer holds, so a round takes all that had arrived, yet a flood cannot keep the
// thread from its work. A short read counts as a long one for the same reason.
constexpr std::size_t most_read_per_round = std::size_t{8} << 20U;
constexpr std::size_t least_cost_of_read = std::size_t{256} << 10U;

/// Bytes are encrypted just ahead of the socket, in runs that stay in the processor's cache.
constexpr std::size_t sealed_at_once = std::size_t{256} << 10U;
constexpr std::size_t most_opened_at_once = std::size_t{512} << 10U;
constexpr std::size_t most_opened_for_client = std::size_t{128} << 10U;

/// Well above what a subscription lets pile up, so only a client that asks and does not read gets here.
constexpr std::size_t unread_answers_bytes = std::size_t{8} << 20U;
constexpr Duration unread_answers_pause = std::chrono::milliseconds{10};

std::chrono::steady_clock::time_point instant(Duration monotonic) {
  return std::chrono::steady_clock::time_point{monotonic};
}

void set_tcp_option(Tcp::socket& socket, int option, int value) {
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof value);
}

}  // namespace

Tcp::socket moved_to(EventLoop& loop, Tcp::socket socket) {
  ErrorCode ignored;  // A socket that is broken already fails its first read.
  const Tcp protocol = socket.local_endpoint(ignored).protocol();
  Tcp::socket moved{loop.io()};
  moved.assign(protocol, socket.release(ignored), ignored);
  moved.non_blocking(true, ignored);
  moved.set_option(Tcp::no_delay{true}, ignored);
  moved.set_option(Tcp::socket::keep_alive{true}, ignored);
  // Tunnels and firewalls may forget a path after half a minute, and a takeover cannot wait for a new one.
  set_tcp_option(moved, TCP_KEEPIDLE, 15);
  set_tcp_option(moved, TCP_KEEPINTVL, 5);
  return moved;
}

Connection::Connection(EventLoop& loop, Stream stream, Handlers handlers)
    : loop_(loop),
      stream_{moved_to(loop, std::move(stream.socket)), std::move(stream.reader), std::move(stream.session),
              std::move(stream.seat)},
      handlers_(std::move(handlers)),
      pause_(loop.io()),
      write_pause_(loop.io()) {}

std::shared_ptr<Connection> Connection::open(EventLoop& loop, Stream stream, Handlers handlers) {
  auto connection = std::make_shared<Connection>(loop, std::move(stream), std::move(handlers));
  loop.post([connection] { connection->on_read({}, 0); });
  return connection;
}

bool Connection::send(ByteView head, const SharedBytes& body) {
  if (queue_.size() > max_unsent_bytes) return false;
  queue_.push(head, body);
  if (ration_) ration_->charge_gathering(head.size());
  flush_later();
  return true;
}

void give_up_after(Tcp::socket& socket, Duration silence) {
  set_tcp_option(socket, TCP_USER_TIMEOUT,
                 static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(silence).count()));
}

// The second descriptor is left for the kernel to close.
void Connection::outlive_owner() { ::fcntl(stream_.socket.native_handle(), F_DUPFD_CLOEXEC, 0); }

void Connection::close() {
  closed_ = true;
  ErrorCode ignored;
  stream_.socket.close(ignored);
  pause_.cancel();
  write_pause_.cancel();
  queue_ = {};
}

Stream Connection::release() {
  closed_ = true;
  if (stream_.session) {
    Bytes& sealed = stream_.session->outgoing;
    sealed.erase(sealed.begin(),
                 sealed.begin() + static_cast<std::ptrdiff_t>(std::exchange(sealed_written_, 0)));
  }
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
  if (closed_) return;
  if (has_lapsed()) return fail(lapsed);
  const auto flush_again = [self = shared_from_this()](ErrorCode failed) {
    if (!failed) self->flush();
  };
  while (sealed_bytes() > 0 || (queue_.size() > 0 && (!stream_.session || is_secured()))) {
    const Duration began = monotonic();
    if (ration_ && ration_->writes && ration_->writes->is_spent(began)) {
      flush_due_ = true;
      write_pause_.expires_at(instant(ration_->writes->renewed_at()));
      return write_pause_.async_wait(flush_again);
    }
    const ErrorCode error = write_some();
    if (ration_ && ration_->writes) ration_->writes->charge(began, monotonic());
    if (error == asio::error::would_block) {
      flush_due_ = true;
      return stream_.socket.async_wait(Tcp::socket::wait_write, flush_again);
    }
    if (error) return fail(error.message());
  }
}

ErrorCode Connection::write_some() {
  ErrorCode error;
  if (!stream_.session) {
    queue_.pop(stream_.socket.write_some(queue_.front(), error));
    return error;
  }
  seal_some();
  sealed_written_ += stream_.socket.write_some(
      asio::buffer(stream_.session->outgoing.data() + sealed_written_, sealed_bytes()), error);
  return error;
}

/// Fills each record: long pieces are encrypted where they lie, and short ones are gathered first.
void Connection::seal_some() {
  constexpr std::size_t record_bytes = trust::Session::record_bytes;
  trust::Session& session = *stream_.session;
  if (sealed_bytes() == 0) {
    session.outgoing.clear();
    sealed_written_ = 0;
  }
  while (session.peer() && queue_.size() > 0 && session.outgoing.size() < sealed_at_once) {
    const SendQueue::Buffers pieces = queue_.front();
    ByteView plain{static_cast<const std::uint8_t*>(pieces.front().data()), pieces.front().size()};
    std::array<std::uint8_t, record_bytes> gathered;  // NOLINT(*-member-init): only what is copied is read.
    if (plain.size() >= record_bytes) {
      plain = plain.first(std::min(sealed_at_once, plain.size() - plain.size() % record_bytes));
    } else if (pieces.size() > 1) {
      plain = ByteView{gathered}.first(asio::buffer_copy(asio::buffer(gathered), pieces));
    }
    try {
      session.seal(plain);
    } catch (const Error& error) {
      return fail(error.what());
    }
    queue_.pop(plain.size());
  }
}

void Connection::resume() { on_read({}, 0); }

void Connection::read() {
  const std::span<std::uint8_t> space =
      stream_.session ? inlet_.space(ration_ ? most_opened_for_client : most_opened_at_once)
                      : stream_.reader.space();
  stream_.socket.async_read_some(
      asio::buffer(space.data(), space.size()),
      [self = shared_from_this()](ErrorCode error, std::size_t bytes) { self->on_read(error, bytes); });
}

void Connection::on_read(ErrorCode error, std::size_t bytes) {
  if (closed_) return;
  if (has_lapsed()) return report_closed(lapsed, true);
  if (!failure_.empty()) return report_closed(failure_, false);
  if (error == asio::error::eof) return report_closed("it closed the connection", false);
  if (error) return report_closed(error.message(), false);

  const Duration began = monotonic();
  if (std::exchange(round_, loop_.round()) != loop_.round()) read_in_round_ = 0;
  read_in_round_ += std::max(bytes, least_cost_of_read);
  if (!stream_.session) {
    stream_.reader.filled(bytes);
  } else if (!decrypt(bytes)) {
    return;
  }
  deliver(began);
}

/// False if that was the end of this connection.
bool Connection::decrypt(std::size_t bytes) {
  if (bytes > 0 && !std::exchange(heard_, true) && handlers_.unencrypted && inlet_.starts_plain(bytes)) {
    handlers_.unencrypted();
    return false;
  }
  try {
    inlet_.pour(bytes, *stream_.session, stream_.reader);
  } catch (const Error& error) {
    queue_ = {};
    flush();  // The alert that tells the other side why.
    report_closed(error.what(), true);
    return false;
  }
  if (sealed_bytes() > 0 && !flush_due_) flush();
  if (handlers_.secured && is_secured()) handlers_.secured();
  return !closed_;
}

/// Hands over the frames that have come, and then reads on.
void Connection::deliver(Duration began) {
  while (!ration_ || !must_wait(began)) {
    std::optional<ByteView> frame;
    try {
      frame = stream_.reader.next();
    } catch (const DecodeError& error) {
      return report_closed(error.what(), true);
    }
    if (!frame)
      return read_in_round_ < most_read_per_round ? read() : loop_.resume_next_round(shared_from_this());
    handlers_.frame(*frame);
    if (closed_) return;
  }
}

/// Charges the time since `since`. If that is enough for now, it sees to resuming later.
bool Connection::must_wait(Duration& since) {
  const Duration now = monotonic();
  Allowance& allowance = ration_->requests;
  allowance.charge(std::exchange(since, now), now);
  const bool spent = allowance.is_spent(now);
  if (!spent && unsent() <= unread_answers_bytes) return false;
  pause_.expires_at(instant(spent ? allowance.renewed_at() : now + unread_answers_pause));
  pause_.async_wait([self = shared_from_this()](ErrorCode cancelled) {
    if (!cancelled) self->loop_.resume_next_round(self);
  });
  return true;
}

/// Giving back a connection's memory takes time too, and a client may hang up on hundreds at once.
void Connection::report_closed(const std::string& reason, bool fault) {
  const Duration began = monotonic();
  if (ration_ && ration_->requests.is_spent(began)) {
    pause_.expires_at(instant(ration_->requests.renewed_at()));
    return pause_.async_wait([self = shared_from_this(), reason, fault](ErrorCode cancelled) {
      if (!cancelled && !self->closed_) self->report_closed(reason, fault);
    });
  }
  close();
  handlers_.closed(reason, fault);
  if (!ration_) return;
  release();
  ration_->requests.charge(began, monotonic());
}

}  // namespace tw::net

#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string>

#include "framing/inlet.hpp"
#include "net/allowance.hpp"
#include "net/event_loop.hpp"
#include "net/seats.hpp"
#include "net/send_queue.hpp"

namespace tw::net {

using Tcp = asio::ip::tcp;

/// A connection with more than this waiting to be written takes no more frames.
inline constexpr std::size_t max_unsent_bytes = std::size_t{64} << 20U;

/// An open socket with what has been read from it, on its way from one thread to another.
struct Stream {
  Tcp::socket socket;
  framing::FrameReader reader;
  std::unique_ptr<trust::Session> session;  // Null on a node without certificates.
  Seat seat;                                // Of a call that the node has taken,
  std::uint32_t version = 0;                // and the version of the protocol that it is to have.

  /// Who is at the other end, if that has been proved.
  [[nodiscard]] const trust::Peer* peer() const { return session ? session->peer().get() : nullptr; }
};

/// A socket belongs to one loop, so its descriptor moves to a new one.
Tcp::socket moved_to(EventLoop& loop, Tcp::socket socket);
/// Breaks the connection when sent bytes go unacknowledged this long, rather than let TCP back off.
void give_up_after(Tcp::socket& socket, Duration silence);

/// Frames over one socket, on one thread. Its handlers are called only from the loop's `receive` and `sleep`.
class Connection : public EventLoop::Member, public std::enable_shared_from_this<Connection> {
 public:
  struct Handlers {
    std::function<void(ByteView frame)> frame;
    /// Called once, unless the owner closes first. `fault` is set if the other side broke the framing or
    /// the encryption, or a certificate was refused.
    std::function<void(const std::string& reason, bool fault)> closed;
    /// If set, called when the TLS handshake is complete. It is to `release` the stream.
    std::function<void()> secured;
    /// If set, called in place of `closed` when the first bytes are not TLS. It is to `release` the stream.
    std::function<void()> unencrypted;
  };

  static constexpr const char* lapsed = "its certificate has expired or been withdrawn";

  Connection(EventLoop& loop, Stream stream, Handlers handlers);
  static std::shared_ptr<Connection> open(EventLoop& loop, Stream stream, Handlers handlers);

  /// Zero leaves that to TCP.
  void give_up_after(Duration silence) { net::give_up_after(stream_.socket, silence); }

  /// Queues a frame for the end of the round. False if too much is waiting already.
  bool send(ByteView head, const SharedBytes& body = nullptr);
  [[nodiscard]] std::size_t unsent() const { return queue_.size() + sealed_bytes(); }
  [[nodiscard]] bool is_secured() const { return stream_.peer() != nullptr; }
  /// The other side has begun a TLS handshake, which is not complete.
  [[nodiscard]] bool is_shaking_hands() const { return heard_ && !is_secured(); }
  [[nodiscard]] bool has_lapsed() const { return stream_.session && stream_.session->lapsed(); }
  [[nodiscard]] bool needs_renewal() const {
    return has_lapsed() || (stream_.session && stream_.session->outdated());
  }

  void set_limit(std::size_t max_frame_bytes) { stream_.reader.set_limit(max_frame_bytes); }

  /// From now on it works only within the ration, and handles frames only while its answers are being read.
  void ration(std::shared_ptr<Ration> ration) { ration_ = std::move(ration); }
  /// Whether the ration allows nothing more to be gathered for it just now.
  [[nodiscard]] bool is_throttled() const { return ration_ && ration_->is_throttled(); }

  /// The other side will see it close only when this process ends.
  void outlive_owner();

  /// No handler is called after these two. `release` is for use in the frame handler.
  void close();
  Stream release();
  /// Closes, and reports that to the `closed` handler later.
  void fail(std::string reason);

  void flush() override;
  void resume() override;

 private:
  void flush_later();
  void read();
  void on_read(ErrorCode error, std::size_t bytes);
  bool decrypt(std::size_t bytes);
  void deliver(Duration began);
  bool must_wait(Duration& since);
  ErrorCode write_some();
  void seal_some();
  [[nodiscard]] std::size_t sealed_bytes() const {
    return stream_.session ? stream_.session->outgoing.size() - sealed_written_ : 0;
  }
  void report_closed(const std::string& reason, bool fault);

  EventLoop& loop_;
  Stream stream_;
  Handlers handlers_;
  SendQueue queue_;
  framing::Inlet inlet_;
  std::size_t sealed_written_ = 0;  // Of the session's outgoing bytes.
  std::shared_ptr<Ration> ration_;
  asio::steady_timer pause_;
  asio::steady_timer write_pause_;
  std::string failure_;
  bool heard_ = false;
  bool closed_ = false;
  bool flush_due_ = false;  // The loop will call `flush`, or the socket will when it has room.
  std::uint64_t round_ = 0;
  std::size_t read_in_round_ = 0;
};

}  // namespace tw::net

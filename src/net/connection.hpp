#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string>

#include "net/event_loop.hpp"
#include "net/frame.hpp"
#include "net/send_queue.hpp"

namespace tw::net {

using Tcp = asio::ip::tcp;

/// A connection with more than this waiting to be written takes no more frames.
inline constexpr std::size_t max_unsent_bytes = std::size_t{64} << 20U;

/// An open socket with what has been read from it, on its way from one thread to another.
struct Stream {
  Tcp::socket socket;
  FrameReader reader;
};

/// Frames over one socket, on one thread. Its handlers are called only from the loop's `receive` and `sleep`.
class Connection : public EventLoop::Member, public std::enable_shared_from_this<Connection> {
 public:
  struct Handlers {
    std::function<void(ByteView frame)> frame;
    /// Called once, unless the owner closes first. `fault` is set if the other side broke the framing.
    std::function<void(const std::string& reason, bool fault)> closed;
  };

  Connection(EventLoop& loop, Stream stream, Handlers handlers);
  static std::shared_ptr<Connection> open(EventLoop& loop, Stream stream, Handlers handlers);

  /// Queues a frame for the end of the round. False if too much is waiting already.
  bool send(ByteView head, const SharedBytes& body = nullptr);
  /// Sends frames that were queued before there was a connection. Nothing else may be waiting.
  void take_over(SendQueue queue);
  [[nodiscard]] std::size_t unsent() const { return queue_.size(); }

  void set_limit(std::size_t max_frame_bytes) { stream_.reader.set_limit(max_frame_bytes); }
  /// Breaks the connection when sent bytes go unacknowledged this long, rather than let TCP back off.
  void give_up_after(Duration silence);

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
  void deliver();
  void report_closed(const std::string& reason, bool fault);

  EventLoop& loop_;
  Stream stream_;
  Handlers handlers_;
  SendQueue queue_;
  std::string failure_;
  bool closed_ = false;
  bool flush_due_ = false;  // The loop will call `flush`, or the socket will when it has room.
  std::uint64_t round_ = 0;
  std::size_t read_in_round_ = 0;
};

}  // namespace tw::net

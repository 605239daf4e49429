#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/address.hpp"
#include "client/alarm.hpp"
#include "framing/frame.hpp"
#include "protocol/handshake.hpp"

namespace tw::client {

/// One socket to a node: the handshake, then frames each way. Use it on its io_context's thread.
/// No handler runs inside a call to it or after its destruction, and a handler may destroy it.
class Connection {
 public:
  using Purpose = decltype(protocol::Hello::purpose);

  struct Handlers {
    /// A DecodeError from here closes the connection.
    std::function<void(ByteView frame)> frame;
    std::function<void(const std::string& cause)> closed;
  };

  /// If `expected` is given, a node of any other federation or plan is turned down. It outlives this.
  Connection(boost::asio::io_context& io, const Address& address, Purpose purpose,
             const std::shared_ptr<trust::Credentials>& credentials, const Topology* expected,
             Handlers handlers);
  ~Connection();
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  template <class Message>
  void send(const Message& message) {
    framing::append_frame(outgoing(), message);
    flush();
  }

  /// Whole frames may be appended here, and then flushed.
  Bytes& outgoing();
  void flush();

  /// While it is paused nothing more is read, which in the end holds back the node.
  void pause(bool paused);

  /// How long nothing has arrived. Time spent paused does not count.
  [[nodiscard]] Duration silence() const;
  /// The same, but TCP's own acknowledgements count too. Those come from a node that is paused or busy.
  [[nodiscard]] Duration dead_air() const;
  /// Whether the node's host has answered at all.
  [[nodiscard]] bool reached() const;
  /// Whether it closed over a certificate, or because the node would not have it.
  [[nodiscard]] bool refused() const;
  /// Valid once a frame has come.
  [[nodiscard]] const protocol::Welcome& welcome() const;

 private:
  class Socket;
  std::shared_ptr<Socket> socket_;
};

/// How long to wait for a node's answer before calling afresh, since TCP's own retries back off for minutes.
/// A far node would never be in time for a fixed limit, so it grows with each call that was taken in vain.
class AnswerLimit {
 public:
  /// If this says so, the caller is to hang up.
  bool gives_up_on(const Connection& connection, Duration silence) {
    if (silence <= (connection.reached() ? limit_ : to_reach)) return false;
    if (connection.reached()) expect(2 * limit_);
    return true;
  }
  void expect(Duration answer_time) { limit_ = std::clamp(answer_time, least, 4 * least); }

 private:
  static constexpr Duration least = std::chrono::seconds{2};
  static constexpr Duration to_reach = std::chrono::seconds{4};

  Duration limit_ = least;
};

}  // namespace tw::client

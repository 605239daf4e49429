#pragma once

#include <functional>
#include <string>

#include "framing/frame.hpp"
#include "tagwarden/time.hpp"

namespace tw::client {

/// How a tunnel carries a call. A line suits small frames that come on a beat and have deadlines.
enum class Carrier : std::uint8_t { courier, line };

/// Frames each way between a client and one part of a node. Use it on its io_context's thread.
/// No handler runs inside a call to it or after its destruction, and a handler may destroy it.
class Call {
 public:
  struct Handlers {
    /// A DecodeError from here closes it.
    std::function<void(ByteView frame)> frame;
    std::function<void(const std::string& cause)> closed;
    /// As fetch_ahead.hpp says, for what `frame` will use.
    std::function<bool(unsigned depth)> fetch_ahead = nullptr;
  };

  Call() = default;
  virtual ~Call() = default;
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  template <class Message>
  void send(const Message& message) {
    framing::append_frame(outgoing(), message);
    flush();
  }

  /// Whole frames may be appended here, and then flushed.
  virtual Bytes& outgoing() = 0;
  virtual void flush() = 0;
  /// Sends one frame, which has no prefix. A line makes no special effort for it after `arrive_by`, a steady
  /// time.
  virtual void send_by(ByteView frame, Duration /*arrive_by*/) {
    encode(outgoing(), static_cast<std::uint32_t>(frame.size()));
    append(outgoing(), frame);
    flush();
  }
  /// As fetch_ahead.hpp says, for what that will use. Its first line has come already.
  [[nodiscard]] virtual bool fetch_ahead(unsigned /*depth*/) const { return false; }
  /// For a takeover, which leaves no time to repair a loss.
  virtual void double_next_datagrams() {}

  /// While it is paused the node is held back, once a megabyte or so more has come.
  virtual void pause(bool paused) = 0;
  /// A message that is lost need not come again sooner than this after its tag.
  virtual void set_deadline(Duration /*deadline*/) {}

  /// How long nothing has arrived. Time spent paused does not count.
  [[nodiscard]] virtual Duration silence() const = 0;
  /// The same, but acknowledgements count too. Those come from a node that is paused or busy.
  [[nodiscard]] virtual Duration dead_air() const = 0;
  /// Whether the node's host has answered at all.
  [[nodiscard]] virtual bool reached() const = 0;
};

/// By then TCP has resent once in vain.
inline constexpr Duration dead_line = std::chrono::milliseconds{500};
/// A call that a host has taken gets this long before others are dialled too. When a whole fleet calls, each
/// handshake waits for hundreds, and more calls would only lengthen the queues.
inline constexpr Duration head_start = std::chrono::milliseconds{300};
/// A host that has not answered by then is dialled again.
inline constexpr Duration redial = std::chrono::milliseconds{150};

}  // namespace tw::client

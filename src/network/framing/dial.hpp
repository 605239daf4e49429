#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string>

namespace tw::framing {

/// A TCP connection that is being made to a node. Destroying it gives that up, and no handler runs after.
/// A name's addresses are tried in their order, but none waits long for an earlier one, which may be silent.
class Dial {
 public:
  struct Target {
    std::string host;
    std::uint16_t port = 0;
    bool loopback_only = false;
    int segment_bytes = 0;  // The most in one packet, each way. Zero leaves it to the route.
  };

  enum class Failure : std::uint8_t { unknown_name, beyond_loopback, unreached };

  /// They run later, on the context's thread, and the first two may destroy it.
  struct Handlers {
    std::function<void(boost::asio::ip::tcp::socket)> connected;
    std::function<void(Failure, const std::string& reason)> failed;
    std::function<void()> looked_up = [] {};
  };

  Dial(boost::asio::io_context& io, Target target, Handlers handlers);
  ~Dial();
  Dial(const Dial&) = delete;
  Dial& operator=(const Dial&) = delete;

 private:
  struct Call;
  std::shared_ptr<Call> call_;
};

}  // namespace tw::framing

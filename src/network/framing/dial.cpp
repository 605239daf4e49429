#include "framing/dial.hpp"

#include <netinet/tcp.h>

#include <algorithm>

#include "framing/look_up.hpp"
#include "trust/loopback.hpp"

namespace tw::framing {

using boost::asio::ip::tcp;
using boost::system::error_code;

struct Dial::Call : std::enable_shared_from_this<Call> {
  Call(boost::asio::io_context& io, Target wanted, Handlers given)
      : socket(io), target(std::move(wanted)), handlers(std::move(given)) {}

  void on_looked_up(error_code error, const HostAddresses& found) {
    if (error) return handlers.failed(Failure::unknown_name, error.message());
    if (target.loopback_only && !std::ranges::all_of(found, &boost::asio::ip::address::is_loopback))
      return handlers.failed(Failure::beyond_loopback, trust::beyond_loopback);
    addresses = found;
    handlers.looked_up();
    try_next(boost::asio::error::host_not_found);
  }

  void try_next(error_code error) {
    if (tried == addresses.size()) return handlers.failed(Failure::unreached, error.message());
    const tcp::endpoint far{addresses[tried++], target.port};
    socket.close(error);
    socket.open(far.protocol(), error);
    // The kernel may give it the port of a node that is down, and the node must still be able to listen
    // there.
    if (!error) socket.set_option(tcp::socket::reuse_address{true}, error);
    if (error) return try_next(error);
    if (target.segment_bytes > 0)
      ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &target.segment_bytes, sizeof(int));
    socket.async_connect(far, [call = weak_from_this(), far](error_code outcome) {
      if (const auto self = call.lock()) self->on_connected(outcome, far);
    });
  }

  void on_connected(error_code error, const tcp::endpoint& far) {
    // With that very port, it reaches itself.
    if (!error && socket.local_endpoint(error) == far) error = boost::asio::error::connection_refused;
    if (error) return try_next(error);
    handlers.connected(std::move(socket));
  }

  tcp::socket socket;
  Target target;
  Handlers handlers;
  HostAddresses addresses;
  std::size_t tried = 0;
};

Dial::Dial(boost::asio::io_context& io, Target target, Handlers handlers)
    : call_(std::make_shared<Call>(io, std::move(target), std::move(handlers))) {
  look_up(io, call_->target.host,
          [call = std::weak_ptr{call_}](error_code error, const HostAddresses& found) {
            if (const auto self = call.lock()) self->on_looked_up(error, found);
          });
}

Dial::~Dial() = default;

}  // namespace tw::framing

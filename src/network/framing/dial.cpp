#include "framing/dial.hpp"

#include <netinet/tcp.h>

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "framing/look_up.hpp"
#include "trust/loopback.hpp"

namespace tw::framing {

using boost::asio::ip::tcp;
using boost::system::error_code;

namespace {

/// Callers dial afresh after as little as 150 ms, so every address must have been tried well before.
constexpr std::chrono::microseconds time_to_try_all = std::chrono::milliseconds{50};

}  // namespace

struct Dial::Call : std::enable_shared_from_this<Call> {
  Call(boost::asio::io_context& io, Target wanted, Handlers given)
      : next_try(io), target(std::move(wanted)), handlers(std::move(given)) {}

  void on_looked_up(error_code error, const HostAddresses& found) {
    if (!error && found.empty()) error = boost::asio::error::host_not_found;
    if (error) return handlers.failed(Failure::unknown_name, error.message());
    if (target.loopback_only && !std::ranges::all_of(found, &boost::asio::ip::address::is_loopback))
      return handlers.failed(Failure::beyond_loopback, trust::beyond_loopback);
    addresses = found;
    handlers.looked_up();
    try_next();
  }

  void try_next() {
    if (tried == addresses.size()) return;
    const tcp::endpoint far{addresses[tried++], target.port};
    const auto socket = sockets.emplace(sockets.end(), next_try.get_executor());
    error_code error;
    socket->open(far.protocol(), error);
    // The kernel may give it the port of a node that is down, and the node must still be able to listen
    // there.
    if (!error) socket->set_option(tcp::socket::reuse_address{true}, error);
    if (error) return on_connected(error, socket, far);
    if (target.segment_bytes > 0)
      ::setsockopt(socket->native_handle(), IPPROTO_TCP, TCP_MAXSEG, &target.segment_bytes, sizeof(int));
    socket->async_connect(far, [call = weak_from_this(), socket, far](error_code outcome) {
      if (const auto self = call.lock(); self && !self->is_over) self->on_connected(outcome, socket, far);
    });
    if (tried == addresses.size()) return;
    next_try.expires_after(time_to_try_all / std::ssize(addresses));
    next_try.async_wait([call = weak_from_this()](error_code cancelled) {
      if (const auto self = call.lock(); self && !cancelled && !self->is_over) self->try_next();
    });
  }

  void on_connected(error_code error, std::list<tcp::socket>::iterator socket, const tcp::endpoint& far) {
    // With that very port, it reaches itself.
    if (!error && socket->local_endpoint(error) == far) error = boost::asio::error::connection_refused;
    if (!error) {
      is_over = true;
      tcp::socket connected = std::move(*socket);
      sockets.clear();
      return handlers.connected(std::move(connected));
    }
    sockets.erase(socket);
    if (tried < addresses.size()) return try_next();
    if (sockets.empty()) handlers.failed(Failure::unreached, error.message());
  }

  std::list<tcp::socket> sockets;  // Those that await an answer.
  boost::asio::steady_timer next_try;
  Target target;
  Handlers handlers;
  HostAddresses addresses;
  std::size_t tried = 0;
  bool is_over = false;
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

#pragma once

#include <deque>
#include <list>
#include <map>

#include "net/connection.hpp"
#include "net/seats.hpp"
#include "net/station.hpp"

namespace tw::net {

/// A node's one port. It does each caller's TLS handshake and reads its Hello, turns away those that do not
/// belong, and passes on the rest. Whoever takes a call sends the Welcome.
///
/// A handshake takes a millisecond, and a whole fleet calls a node that starts. So clients wait in a queue,
/// and nodes and operators go ahead of them. Clients that say that they can wait have a slower queue.
class Listener {
 public:
  /// Takes the stream, or returns why it will not.
  using Route = std::function<std::optional<std::string>(const protocol::Hello& hello, Stream& stream)>;

  /// Throws Error if the address cannot be had.
  Listener(EventLoop& loop, const Station& station, const std::string& host, std::uint16_t port, Route route,
           CallerLimits limits = {});
  ~Listener();
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  [[nodiscard]] Tcp::endpoint address() const { return acceptor_.local_endpoint(); }
  [[nodiscard]] std::uint16_t port() const { return address().port(); }

 private:
  struct Call {
    std::string from;
    std::shared_ptr<Tcp::socket> unanswered;  // It has this until it has a connection.
    std::shared_ptr<Connection> connection;
    std::chrono::steady_clock::time_point due;  // None while it is in a queue, which is not its fault.
  };

  struct NextRound;

  using Calls = std::list<Call>;
  using Queue =
      std::deque<std::pair<std::weak_ptr<Tcp::socket>, Calls::iterator>>;  // Expired once forgotten.

  void accept();
  void take_call(Tcp::socket socket, const std::string& from);
  void sort(Calls::iterator call);
  void answer(Calls::iterator call);
  void begin_round();
  void ask_for_round();
  void make_room();
  void on_hello(Calls::iterator call, ByteView frame);
  [[nodiscard]] std::optional<std::string> objection_to(const protocol::Hello& hello,
                                                        const trust::Peer* caller) const;
  Seat seat_for(const protocol::Hello& hello, const trust::Peer* caller);
  void report(Calls::iterator call, const std::string& reason);
  void turn_away(Calls::iterator call, const std::string& reason);
  void forget(Calls::iterator call);
  void each_second();
  void refresh_credentials();

  EventLoop& loop_;
  const Station& station_;
  Route route_;
  std::size_t max_calls_;
  Seats seats_;
  Tcp::acceptor acceptor_;
  asio::steady_timer retry_;
  asio::steady_timer sweep_;
  std::shared_ptr<NextRound> next_round_;
  std::size_t accepted_ = 0;
  Calls calls_;  // Oldest first.
  Queue soon_;
  Queue later_;
  std::size_t turns_ = 0;
  bool is_accepting_ = true;
  bool has_asked_for_round_ = false;
  std::map<std::string, std::size_t> calls_from_;  // How many of those each address has.
  std::map<std::string, std::size_t> failures_;    // Of each address, in this second.
  std::size_t reports_ = 0;                        // In this second.
  std::chrono::steady_clock::time_point next_reminder_;
};

/// Tells a caller why it is turned away, and hangs up.
void reject(Stream stream, const std::string& reason);

/// Whether every address of `host` is a loopback one. Throws Error if it has none.
bool is_loopback(const std::string& host);

}  // namespace tw::net

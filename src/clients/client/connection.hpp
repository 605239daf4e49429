#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <string>

#include "client/address.hpp"
#include "client/alarm.hpp"
#include "client/call.hpp"
#include "protocol/handshake.hpp"
#include "trust/credentials.hpp"

namespace tw::client {

inline constexpr std::size_t max_reply_bytes = std::size_t{256} << 20U;
inline constexpr const char* lapsed_node = "its certificate has expired or been withdrawn";
inline constexpr const char* foreign_protocol = "it does not speak Tagwarden's protocol: ";

/// A call over a TCP connection of its own.
class Connection final : public Call {
 public:
  using Purpose = decltype(protocol::Hello::purpose);

  /// If `expected` is given, a node of any other federation or plan is turned down. It outlives this.
  /// The `levels` are for the Hello, in place of its.
  Connection(boost::asio::io_context& io, const Address& address, Purpose purpose,
             const std::shared_ptr<trust::Credentials>& credentials, const Topology* expected,
             Handlers handlers, std::optional<Levels> levels = std::nullopt);
  ~Connection() override;

  Bytes& outgoing() override;
  void flush() override;
  void pause(bool paused) override;
  [[nodiscard]] Duration silence() const override;
  [[nodiscard]] Duration dead_air() const override;
  [[nodiscard]] bool reached() const override;

  /// For a busy node. Call it as soon as this is made.
  void let_others_go_first();
  /// Not from within a handler.
  void set_handlers(Handlers handlers);
  [[nodiscard]] bool has_closed() const;

  /// Null without certificates, and until the handshake is complete.
  [[nodiscard]] std::shared_ptr<const trust::Peer> peer() const;
  boost::asio::ip::tcp::socket& socket();
  /// Whether the node itself has sent anything, and not just its host.
  [[nodiscard]] bool has_spoken() const;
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
  bool gives_up_on(const Call& connection, Duration silence) {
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

#pragma once

#include <span>

#include "tagwarden/bytes.hpp"
#include "trust/credentials.hpp"

struct ssl_st;

namespace tw::trust {

/// One end of a TLS 1.3 connection on which both sides show a certificate. It does no I/O: bytes from the
/// wire go to `open`, and those for the wire collect in `outgoing`. One thread at a time may use it.
class Session {
 public:
  enum class Side : std::uint8_t { caller, node };

  /// When a caller is answered by a node that has a queue.
  enum class Turn : std::uint8_t { at_once, soon, later };

  static constexpr std::size_t record_bytes = 16'384;

  /// A caller's first bytes come with its first `open`. It accepts only a node at the other end.
  Session(std::shared_ptr<Credentials> credentials, Side side, bool can_wait = false);
  ~Session();
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  /// A caller's first bytes say whether it is a client, and whether it can wait. That proves nothing, and may
  /// decide nothing else.
  static Turn turn_of(ByteView first_bytes);

  /// Takes bytes from the front of `wire`, and returns how many it has put in `plain`. Zero means that it has
  /// used up `wire`. Throws Error; `outgoing` then holds the reason for the other side.
  std::size_t open(ByteView& wire, std::span<std::uint8_t> plain);
  /// Once there is a peer. Each call ends a record, so it pays to pass multiples of `record_bytes`.
  void seal(ByteView plain);

  /// Null until the handshake is complete.
  [[nodiscard]] const std::shared_ptr<const Peer>& peer() const { return peer_; }
  [[nodiscard]] bool lapsed() const { return peer_ && peer_->lapsed.load(std::memory_order_relaxed); }
  /// Our own certificate has been replaced since this began, so the one in use may soon be withdrawn.
  [[nodiscard]] bool outdated() const { return renewals_ != credentials_->renewals_; }

  Bytes outgoing;

 private:
  friend class PacketCipher;
  struct Wiring;

  bool shake_hands();
  /// Throws unless the call that gave `result` merely needs more bytes.
  void check(int result) const;

  std::shared_ptr<Credentials> credentials_;
  std::uint64_t renewals_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  ByteView* incoming_ = nullptr;
  std::shared_ptr<const Peer> peer_;
  std::size_t records_under_key_ = 0;
};

}  // namespace tw::trust

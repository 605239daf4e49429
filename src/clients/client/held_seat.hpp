#pragma once

#include "client/session_publisher.hpp"
#include "tagwarden/client_roamer.hpp"

namespace tw::client {

/// A bank of the seats, and what the program takes its messages to be.
struct TypedBank {
  std::string name;
  Schema schema;
  Facts facts;
};

/// One of a roamer's seats. It has a publisher of its own, so that a refusal fails no other.
class HeldSeat {
 public:
  /// Waits for the seat, its ports and its commands. Throws ClientError.
  HeldSeat(const std::shared_ptr<Hub>& hub, const RoamerOptions& options, const std::string& pool,
           std::span<const TypedBank> ports, const TypedBank& commands);

  [[nodiscard]] Time since() const { return since_; }
  /// Until this call the seat promises silence by itself. By port, the program has `promised` that much.
  void begin(std::span<const Tag> promised);
  void advance(std::size_t port, Tag next);
  /// Returns false if there was no room. A reading from before the seat's first tag is passed over.
  bool try_send(std::size_t port, ByteView payload, Tag tag, Tag next);
  void together(const std::function<void()>& sends) { publisher_->together(sends); }
  [[nodiscard]] std::uint64_t dropped() const { return publisher_->dropped(); }
  std::optional<Received> next_command();
  /// It does not wait.
  void begin_sign_off(Sign why);
  /// Begins if need be. Waits until that is saved, and then for the tenure's last commands, each for
  /// `deadline` at most.
  void sign_off(Sign why, Duration deadline);

 private:
  std::unique_ptr<SessionPublisher> publisher_;
  std::optional<std::uint64_t> sign_off_;  // Its number, once it is sent.
  std::vector<RawPort> ports_;
  Time since_{};
  Tag first_tag_;
  std::unique_ptr<Subscription> commands_;
};

}  // namespace tw::client

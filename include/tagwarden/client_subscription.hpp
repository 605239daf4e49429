#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tagwarden/client_seat.hpp"
#include "tagwarden/message.hpp"
#include "tagwarden/message_gap.hpp"
#include "tagwarden/schema.hpp"
#include "tagwarden/time.hpp"

namespace tw {

/// An output that a subscriber reads.
struct Source {
  std::string name;         // Such as "guard[7].brake".
  std::uint32_t index = 0;  // In Subscription::sources().
  std::shared_ptr<const Schema> schema;
};

struct Received {
  const Source* source = nullptr;  // Lasts as long as the subscription.
  Tag tag;
  Bytes payload;

  /// "guard[7].brake@1500000000+0": the same however often, and from whichever copy, the message is read.
  [[nodiscard]] std::string id() const {
    return source->name + '@' + std::to_string(tag.time.count()) + '+' + std::to_string(tag.microstep);
  }

  /// `T` is the type that was given to Client::subscribe.
  template <class T>
  [[nodiscard]] T as() const {
    return from_message<T>(payload);
  }
};

struct SubscriptionOptions {
  /// Patterns such as "ledger.statement" or "guard[0..99].brake". Give these or `durable`.
  std::vector<std::string> ports;
  /// A subscriber in the federation file. It starts after what it last acknowledged, and misses nothing
  /// unless the file allows it a gap.
  std::string durable;
  /// Start here. It comes from Subscription::cursor() of a subscription to the same ports.
  std::string cursor;
  /// Start with the oldest message that is still kept, instead of the next one.
  bool from_start = false;
  /// End when the federation is stopped, instead of waiting for its next start.
  bool until_stop = false;
  /// The most that waits to be read, for each shard, before the rest is left on the node.
  std::size_t window_bytes = std::size_t{4} << 20U;
  /// The `--data` of a `tagwarden up` on this host. Its report then takes the lag of these ports' federates
  /// when `next` returns their messages, and not at the node.
  std::filesystem::path timed_for;
  /// The ports are outputs of this seat, such as "guard.brake". Only the tenure's own messages come, and
  /// `next` throws ClientError once the seat has another holder.
  std::optional<Seat> seat = std::nullopt;
  /// How long after its tag a message is still of use, by Client::age. A lost one is then repeated in time
  /// for that, and not as soon as may be, which takes far fewer packets.
  std::optional<Duration> deadline = std::nullopt;
  /// Runs on the client's thread when `next` has more messages, so that one thread can serve many
  /// subscriptions without asking each. It must not block or throw.
  std::function<void()> on_arrival = nullptr;
};

/// Reads committed messages, each once and each port's in tag order, across any failure of nodes or of the
/// network. Use it from one thread at a time.
class Subscription {
 public:
  virtual ~Subscription() = default;

  [[nodiscard]] virtual const std::vector<Source>& sources() const = 0;

  /// The next message, or none if `wait` passes first or the subscription has ended. With nothing left to
  /// read, it throws Unavailable once in each timeout for which a shard has had no leader.
  virtual std::optional<Received> next(Duration wait = forever) = 0;

  /// With `until_stop`: the federation has stopped, and all that came has been read.
  [[nodiscard]] virtual bool ended() const = 0;

  /// The place just after the last message that `next` returned.
  [[nodiscard]] virtual std::string cursor() const = 0;

  /// For a durable subscriber: all that `next` has returned is dealt with and need not be kept. It does not
  /// wait.
  virtual void acknowledge() = 0;
  /// Waits until the last acknowledgement is saved.
  virtual void flush() = 0;

  /// Waits as `next` does, and shows up to `most` of the messages that have come. The place stays before
  /// them.
  virtual std::vector<Received> peek(std::size_t most, Duration wait) = 0;

  /// For a durable subscriber with `when_full = "gap"`: what was dropped before its place, since the last
  /// call.
  virtual MessageGap take_gap() { return {}; }
};

}  // namespace tw

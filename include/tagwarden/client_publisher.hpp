#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tagwarden/client_error.hpp"
#include "tagwarden/client_seat.hpp"
#include "tagwarden/codec.hpp"
#include "tagwarden/describe.hpp"
#include "tagwarden/facts.hpp"
#include "tagwarden/presence.hpp"
#include "tagwarden/time.hpp"

namespace tw {

/// An ingress port, as one publisher knows it.
struct RawPort {
  std::uint32_t handle = 0;
  std::string name;
  bool client_tags = false;  // Otherwise the node stamps each message.
  std::shared_ptr<const Schema> schema;
};

template <class T>
struct Port : RawPort {};

struct Receipt {
  std::uint64_t number = 0;
  bool earlier = false;  // An earlier publisher of this session had saved it, so it was passed over.
};

struct PublisherOptions {
  /// The name under which the federation remembers what is saved. A newer publisher takes it over from an
  /// older one. If it is empty, the session ends with the publisher.
  std::string session;
  /// The program sends the session's messages again from the first, in the same order, and those that are
  /// already saved are passed over. They count as saved only once all of a port's have come again and proved
  /// equal, and no new one is sent before every port's have, so wait for none before that. If they differ,
  /// the publisher fails. Without this, every message is a new one.
  bool replays = false;
  /// The most that waits to be saved, for each shard.
  std::size_t window_bytes = std::size_t{4} << 20U;

  // These run on the client's thread, in order for each port. They must not block or throw.
  std::function<void(Receipt)> on_saved;
  /// With this, a refused message is skipped. Without, it fails the publisher: nothing after it is saved on
  /// that shard, and later calls throw MessageRefused. A replay that cannot be compared is likewise skipped.
  std::function<void(const MessageRefused&)> on_refused;
};

/// A message, a promise of silence, or both.
struct Outgoing {
  std::optional<ByteView> payload;
  std::optional<Tag> tag;       // The payload's, on a port where the client tags.
  std::optional<Tag> progress;  // Nothing more comes before this tag. Tag::never() ends the stream.
};

/// Feeds ingress ports. It numbers what it is given from 1, keeps it until it is saved, and resends it after
/// any failure without making a duplicate. Any thread may call it. Destroying it drops what is not yet saved.
class Publisher {
 public:
  virtual ~Publisher() = default;

  /// The ingress ports that a pattern such as "gate" or "lidar[0..99]" names. Their messages must have the
  /// shape of `expected`, if it is given.
  virtual std::vector<RawPort> raw_ports(const std::string& pattern, const Schema* expected = nullptr) = 0;

  template <class T>
  std::vector<Port<T>> ports(const std::string& pattern) {
    Facts facts;
    detail::add_facts<T>(facts, "message");
    std::vector<Port<T>> typed;
    for (RawPort& port : raw_ports(pattern, schema_of<T>(), facts)) typed.push_back({std::move(port)});
    return typed;
  }

  template <class T>
  Port<T> port(const std::string& name) {
    std::vector<Port<T>> found = ports<T>(name);
    if (found.size() != 1)
      throw ClientError(name + " names " + std::to_string(found.size()) + " ports, not one");
    return std::move(found.front());
  }

  /// Returns the message's number at once, unless the window is full. If it throws, the message was not
  /// taken.
  virtual std::uint64_t send(const RawPort& port, const Outgoing& message) = 0;
  /// The same, but a full window gives no number instead of a wait.
  virtual std::optional<std::uint64_t> try_send(const RawPort& port, const Outgoing& message) = 0;

  /// Runs `sends`, and holds back what is sent meanwhile, so that it leaves in as few packets as may be. A
  /// call that has to wait lets it go early.
  virtual void together(const std::function<void()>& sends) = 0;

  /// `tag` is for a port where the client tags.
  template <class T>
  std::uint64_t publish(const Port<T>& port, const std::type_identity_t<T>& value,
                        std::optional<Tag> tag = std::nullopt) {
    thread_local Bytes encoded;
    encoded.clear();
    encode(encoded, value);
    return send(port, {.payload = encoded, .tag = tag, .progress = std::nullopt});
  }

  /// Promises that the port has nothing more before `tag`. A port that the node stamps takes only `Tag{}`,
  /// which promises nothing.
  std::uint64_t advance(const RawPort& port, Tag tag) {
    return send(port, {std::nullopt, std::nullopt, tag});
  }
  std::uint64_t end_stream(const RawPort& port) { return advance(port, Tag::never()); }

  /// Promises that the port is silent until it signs on again, so that nobody waits for it. This takes its
  /// turn behind the messages that were sent before it.
  std::uint64_t sign_off(const RawPort& port, Sign why = Sign::parked) {
    if (why == Sign::on) throw ClientError("a client signs off as parked, or as having left");
    return send_sign(port, why);
  }

  /// Every number up to this one is saved, was `dropped`, or was skipped because there is an `on_refused`.
  [[nodiscard]] virtual std::uint64_t saved() const = 0;
  /// Throws ReplayIncomplete if that needs more of a replay than has been sent. Of several refusals, it
  /// throws the first.
  virtual void wait_saved(std::uint64_t number) = 0;
  /// Waits until all that was sent is saved.
  virtual void flush() = 0;

  /// How many messages earlier publishers of this session saved on the port, or skipped as refused: a
  /// restarted program goes on from there. `advance` and `end_stream` send no message.
  virtual std::uint64_t saved_earlier(const RawPort& port) = 0;

  /// For each port, the first tag that it can still take, or Tag::never() if its stream has ended. A program
  /// that tags its own messages goes on from there after a restart. What it has sent and is not yet saved
  /// may be counted or not.
  virtual std::vector<Tag> progress(std::span<const RawPort> ports) = 0;

  /// Flushes, then has the federation forget the session, so that its name starts afresh.
  virtual void close_session() = 0;

  /// With `replays`: all that the session had saved has come again and been found equal. So after the last
  /// flush, false means a shorter sequence, or one that could not be compared.
  [[nodiscard]] virtual bool replay_confirmed() const = 0;

  /// Whether earlier publishers of this session saved anything on the port, if only progress.
  virtual bool used_earlier(const RawPort& port) = 0;

  /// For each port, the latest time that a tag or progress may have just now: the node's clock plus the
  /// port's `max_ahead`.
  virtual std::vector<Time> latest(std::span<const RawPort> ports) = 0;

  /// Waits for room once, and then takes all the messages, even past the window. If it throws, it has taken
  /// none, or the publisher has failed. Returns the last one's number.
  virtual std::uint64_t send_all(const RawPort& port, std::span<const Outgoing> messages) = 0;

  /// Their units and enumerators must also agree with `facts`.
  virtual std::vector<RawPort> raw_ports(const std::string& pattern, const Schema& expected,
                                         const Facts& facts) = 0;

  /// Ends the silence of ports that are signed off. It waits until that is saved, and returns the first tag
  /// that they all take. Client::now() has reached that by then, unless a port has promised a longer silence.
  virtual Tag sign_on(std::span<const RawPort> ports) = 0;
  /// Sends a sign-on or a sign-off, and returns its number at once.
  virtual std::uint64_t send_sign(const RawPort& port, Sign sign) = 0;

  /// Signs on at any free seat of the pool, or throws PoolFull. A holder that has a seat there gets the same
  /// again, and its earlier publisher loses it. It waits as `sign_on` does. Open the seat's ports after this;
  /// a sign-off on any of them gives the whole seat up.
  virtual Seat take_seat(const std::string& pool, const std::string& holder) = 0;

  /// How many messages it has dropped, because they could not be sent within their port's `stale_after`.
  [[nodiscard]] virtual std::uint64_t dropped() const = 0;
};

}  // namespace tw

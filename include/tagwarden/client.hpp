#pragma once

// For programs outside the federation. Link with Tagwarden::client.

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tagwarden/client_age.hpp"
#include "tagwarden/client_publisher.hpp"
#include "tagwarden/client_rehearsal.hpp"
#include "tagwarden/client_subscription.hpp"
#include "tagwarden/client_watchdog.hpp"

namespace tw {

namespace client {
class Hub;
class IoThread;
class Piecemeal;
}  // namespace client

/// One thread for the I/O and the callbacks of many clients. Its copies are the same thread, which lasts as
/// long as any of them or of those clients.
class ClientThread {
 public:
  ClientThread();

  /// Gives it the real-time priority of a node's workers, except while it never rests. Returns false if the
  /// system does not permit that.
  [[nodiscard]] bool make_realtime() const;
  /// How many its clients have sent and received so far, with those that a rehearsed radio then loses.
  [[nodiscard]] std::uint64_t datagrams() const;

 private:
  friend class client::Hub;
  friend class ClientTask;

  std::shared_ptr<client::IoThread> thread_;
};

struct ClientOptions {
  /// How long a call waits on a federation that makes no progress before it throws Unavailable.
  Duration timeout = std::chrono::seconds{30};
  /// After this much silence from a leader, the shard's other copies are asked whether one has taken over.
  Duration patience = std::chrono::milliseconds{50};
  /// Hears why the client is kept waiting, at most once a second, and that its clock is wrong. It runs on the
  /// client's thread.
  std::function<void(const std::string&)> on_trouble;
  /// The file from `tagwarden certify` with this client's key, beside which lies trusted.pem. Without one,
  /// the client can reach only nodes on loopback that have no certificates.
  std::filesystem::path identity;
  /// Without one, the client has a thread of its own.
  std::optional<ClientThread> thread;
  BadRadio rehearse;
};

/// This host's clock against the federation's.
struct ClockCheck {
  Duration ahead{};    // Negative if it is behind.
  Duration doubt{};    // Either way. It is about half of the shortest recent round trip.
  bool wrong = false;  // It is off by over 5 ms more than the doubt, so the client does not go by it.
};

/// A connection to a federation. Any thread may call it, and its publishers and
/// subscribers may outlive it. In a child of `fork` they all throw ClientError, so make a new one there.
class Client {
 public:
  /// `addresses` are "host:port" of any of the nodes. Waits until one tells the federation's time, which a
  /// node that is alone cannot unless it leads a shard. Throws Unavailable.
  explicit Client(const std::vector<std::string>& addresses, ClientOptions options = {});

  [[nodiscard]] std::string federation_name() const;
  /// The instant from which tags count.
  [[nodiscard]] std::chrono::system_clock::time_point origin() const;
  /// The time, for a tag. It is this host's clock, counted from the origin, or the nodes' if that is wrong.
  [[nodiscard]] Time now() const;
  /// The most that a message with this tag can have aged by now, whatever this host's clock says.
  [[nodiscard]] Age age(Tag tag) const;
  [[nodiscard]] ClockCheck clock() const;

  std::unique_ptr<Publisher> publisher(PublisherOptions options = {});

  /// Returns once the subscription has begun. Its messages must have the shape of `expected`, if it is given.
  std::unique_ptr<Subscription> subscribe_raw(const SubscriptionOptions& options,
                                              const Schema* expected = nullptr);
  /// Their units and enumerators must also agree with `facts`.
  std::unique_ptr<Subscription> subscribe_raw(const SubscriptionOptions& options, const Schema& expected,
                                              const Facts& facts);

  template <class T>
  std::unique_ptr<Subscription> subscribe(const SubscriptionOptions& options) {
    Facts facts;
    detail::add_facts<T>(facts, "message");
    return subscribe_raw(options, schema_of<T>(), facts);
  }

 private:
  friend class client::Piecemeal;
  friend class RawRoamer;
  friend class RawSpool;

  std::shared_ptr<client::Hub> hub_;
};

}  // namespace tw

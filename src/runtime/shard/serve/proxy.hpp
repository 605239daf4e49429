#pragma once

// A client that cannot reach a shard's leader may ask a follower to pass its frames on, both ways. The line
// between two copies may lose or reorder frames, and a client's must not. So they are numbered, and any gap
// ends the call as a change of leader would.

#include <functional>
#include <map>

#include "base/clock.hpp"
#include "protocol/permit.hpp"
#include "shard/worker/environment.hpp"

namespace tw::shard {

/// The client's frame follows it, if it has one.
struct ProxyHead {
  enum class Word : std::uint8_t { open, frame, receipt, close };  // The client's permit follows `open`.

  bool to_leader = false;
  Word word = Word::frame;
  std::uint64_t process = 0;  // The follower's, which numbers its clients anew at each start.
  ClientId client = 0;
  std::uint64_t serial = 0;
  std::uint64_t taken = 0;  // Bytes of the receiver's frames that the sender no longer holds.
};

/// Both ends of such calls for one copy. To the leader's parts it is the network, with some more clients.
class Proxy final : public Network {
 public:
  struct Handlers {
    std::function<void(ClientId, ByteView frame, const protocol::Permit&)> frame;
    std::function<void(ClientId)> closed;
  };

  Proxy(ShardId shard, std::uint64_t process, Network& network, Clock& clock, Handlers handlers)
      : shard_(shard), process_(process), network_(network), clock_(clock), handlers_(std::move(handlers)) {}

  /// For a follower. Returns false unless that is one of its own clients.
  bool open(ClientId client, WorkerAddress leader, const protocol::Permit& permit);
  /// Returns false if that client's frames are not passed on.
  bool pass_on(ClientId client, ByteView frame);
  void close(ClientId client);

  /// Throws DecodeError.
  void on_peer_frame(WorkerAddress from, ByteView message);
  /// Ends the calls that it passes to any other copy.
  void follow(std::optional<WorkerAddress> leader);
  /// Call a few times a second.
  void review();

  void send(WorkerAddress to, ByteView head, const SharedBytes& body) override {
    network_.send(to, head, body);
  }
  void send(ClientId to, ByteView frame) override;
  [[nodiscard]] std::size_t unsent(ClientId to) const override;

 private:
  struct End {
    WorkerAddress peer;
    ProxyHead next;
    std::uint64_t heard = 0;  // The serial.
    std::uint64_t sent_bytes = 0;
    std::uint64_t taken_by_peer = 0;
    std::uint64_t received_bytes = 0;
    int silent_reviews = 0;
    protocol::Permit permit{};  // At the leader.
  };
  using Origin = std::tuple<WorkerAddress, std::uint64_t, ClientId>;

  void tell(End& end, ProxyHead::Word word, ByteView body = {});
  [[nodiscard]] std::uint64_t taken_at(const End& end) const;
  std::optional<ClientId> find_or_accept(WorkerAddress from, const ProxyHead& head, ByteView body);
  void serve(ClientId client, const End& end, ByteView frame);
  void end_call(ClientId client);

  ShardId shard_;
  std::uint64_t process_;
  Network& network_;
  Clock& clock_;
  Handlers handlers_;
  std::map<ClientId, End> ends_;
  std::map<Origin, ClientId> accepted_;
  ClientId last_accepted_ = 0;
  Duration spent_{};  // On their requests, since the last review.
};

}  // namespace tw::shard

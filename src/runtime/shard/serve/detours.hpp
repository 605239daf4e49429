#pragma once

// A client that cannot reach a shard's leader talks to it through another copy. That copy passes the client's
// frames on, and the leader sees one more client. Moving the lead would help that client too, but would let
// one vehicle's bad radio move it for all.

#include <map>
#include <memory>

#include "protocol/permit.hpp"
#include "shard/environment.hpp"

namespace tw::shard {

/// What two copies say to each other about one client.
struct DetourFrame {
  enum class Kind : std::uint8_t { open, data, receipt, close };

  Kind kind = Kind::close;
  ClientId detour = 0;       // The client's id at the leader.
  std::uint64_t number = 0;  // Of this frame, on this detour and in this direction.
  std::uint64_t taken = 0;   // Bytes of data that the sender has got and is rid of.
  Bytes body;                // A Permit to open with, or one of the client's frames.
};

/// Both ends of one copy's detours. It stands between the copy and its network, so that the leader need not
/// know which way a client came. A detour that loses a frame is closed, as a connection would be.
class Detours final : public Network {
 public:
  /// A client at the leader's end. Its permit lasts for as long as it is held.
  struct Caller {
    ClientId client = 0;
    std::shared_ptr<const protocol::Permit> permit;
  };

  Detours(Network& network, const ShardSpec& spec, std::uint64_t seed);

  void send(WorkerAddress to, ByteView head, const SharedBytes& body) override {
    network_.send(to, head, body);
  }
  void send(ClientId to, ByteView frame) override;
  [[nodiscard]] std::size_t unsent(ClientId to) const override;

  [[nodiscard]] static bool came_by_one(ClientId client) { return client >= first_id; }
  [[nodiscard]] bool has_one(ClientId client) const { return ids_.contains(client); }
  void open(ClientId client, const protocol::Permit& permit, WorkerAddress leader, Duration now);
  void pass_on(ClientId client, ByteView frame);
  void on_client_closed(ClientId client);

  /// Returns a caller if the frame's body is its request. Throws DecodeError.
  std::optional<Caller> on_frame(WorkerAddress from, const DetourFrame& frame, Duration now);
  void on_peer_lost(WorkerAddress peer);
  /// Returns when to call it again at the latest.
  Duration poll(Duration now);
  /// The callers whose detours have closed since it was last asked.
  std::vector<Caller> take_gone() { return std::exchange(gone_, {}); }

 private:
  static constexpr ClientId first_id = ClientId{1} << 63U;

  struct End {
    WorkerAddress peer;
    Caller caller;  // At the client's end it has the connection's id, and no permit.
    Duration heard_at{};
    std::uint64_t frames_sent = 0;
    std::uint64_t frames_got = 0;
    std::uint64_t bytes_sent = 0;
    std::uint64_t bytes_got = 0;
    std::uint64_t taken_there = 0;
    std::uint64_t taken_here = 0;  // As the other end was last told.
  };
  using Ends = std::map<ClientId, End>;

  [[nodiscard]] std::uint64_t taken(const End& end) const;
  void tell(Ends::value_type& end, DetourFrame::Kind kind, ByteView body = {});
  Ends::iterator close(Ends::iterator end);

  Network& network_;
  const ShardSpec& spec_;
  ClientId last_id_;
  Ends ends_;
  std::map<ClientId, ClientId> ids_;  // Of the detours of this copy's own clients.
  std::vector<Caller> gone_;
};

}  // namespace tw::shard

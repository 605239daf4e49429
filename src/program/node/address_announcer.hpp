#pragma once

#include "client/connection.hpp"
#include "net/station.hpp"

namespace tw::node {

/// What a node expects of the others when it calls them as a client does.
client::Topology topology_of(const net::Station& station);

/// Tells some peers the address of a node that has no links, so that commands find it after it has moved. It
/// does so again and again, since a peer that restarts forgets. Use it on its io_context's thread.
class AddressAnnouncer {
 public:
  AddressAnnouncer(boost::asio::io_context& io, const net::Station& station,
                   const std::vector<WorkerAddress>& peers);

  /// Call it a few times a second.
  void poll();

 private:
  struct Peer {
    NodeId node = 0;
    client::Instant due{};
    std::unique_ptr<client::Connection> call;
  };

  void call(Peer& peer);

  boost::asio::io_context& io_;
  const net::Station& station_;
  client::Topology expected_;
  std::vector<Peer> peers_;
};

}  // namespace tw::node

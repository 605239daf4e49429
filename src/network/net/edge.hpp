#pragma once

#include <list>
#include <mutex>

#include "net/edge_thread.hpp"

namespace tw::net {

/// Where a node's tunnels end: a few threads, which share the node's UDP port.
class Edge {
 public:
  static constexpr std::size_t max_threads = 4;
  static constexpr std::size_t max_tunnels = 16'384;
  static constexpr long max_tunnels_of_one_client = 256;

  /// The threads have a worker's priority if `realtime` is set.
  Edge(const Station& station, std::size_t threads, bool realtime);
  ~Edge() { finish(); }
  Edge(const Edge&) = delete;
  Edge& operator=(const Edge&) = delete;

  /// Takes the UDP address, unless it has it already or another program has. Until then tunnels use TCP.
  /// Call it before any link to a peer is made, since those join the same port.
  void claim(const Tcp::endpoint& address);
  /// Takes a call whose Hello has been checked, unless there are too many. Any thread may call it.
  void answer(Stream stream, Destinations destinations);
  /// Waits a moment for clients to take what the workers have sent, and hangs up.
  void finish();

 private:
  asio::io_context io_;  // For sockets until their threads have them.
  std::list<EdgeThread> threads_;
  bool claimed_ = false;
  std::mutex mutex_;
  std::unordered_map<std::string, std::weak_ptr<HolderShare>> holders_;
};

}  // namespace tw::net

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/hub.hpp"

namespace tw::client {

/// One request to one node, on a connection of its own.
struct Errand {
  NodeId node = 0;
  Connection::Purpose purpose;
  Bytes frames;
  std::optional<Address> address;  // Where it is called. Unless it is given, `canvass` fills in the node's.
  bool is_for_any = false;         // Whichever node is at that address may answer.
  /// If given, the connection is taken from there while it is open, and is left there after an answer.
  std::unique_ptr<Connection>* kept = nullptr;

  std::optional<Bytes> answer;  // The first frame back.
  std::string failure = "no answer";
  bool closed = false;        // The call failed, or the node hung up.
  std::optional<NodeId> met;  // The node that is at that address.
};

template <class Message>
Errand make_errand(NodeId node, Connection::Purpose purpose, const Message& message) {
  Errand errand{.node = node, .purpose = std::move(purpose)};
  framing::append_frame(errand.frames, message);
  return errand;
}

/// Runs the errands side by side, and returns when each is answered or has failed, or when all have begun and
/// none has been answered for `timeout`. Nodes that have answered get `linger` more to hang up.
/// Once only nodes that say nothing at all are left, it returns sooner if `are_absent` is true of them. That
/// runs on the hub's thread.
void canvass(Hub& hub, std::vector<Errand>& errands, Duration timeout, Duration linger = {},
             const std::function<bool(const std::vector<NodeId>&)>& are_absent = {});

/// Looks for the nodes whose errands got no answer at the seeds that the directory does not list, as behind
/// forwarded ports. Returns those that it finds, whose addresses the hub then takes.
std::vector<NodeId> look_at_seeds(Hub& hub, const std::vector<Errand>& errands, Duration timeout);

/// With more handshakes under way, each could take so long that it was given up and begun again.
inline constexpr std::size_t most_handshakes = 32;

/// Lets this process open as many sockets as it is allowed, since it may need some for each of 1,000 nodes.
void raise_open_file_limit();

}  // namespace tw::client

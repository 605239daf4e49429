#include "net/station.hpp"

#include <fmt/core.h>

#include "net/dialer.hpp"

namespace tw::net {

void Station::secure_with(std::shared_ptr<trust::Credentials> own) {
  credentials = std::move(own);
  dialer = std::make_shared<Dialer>(credentials);
}

std::string Station::describe(NodeId other) const {
  const NodeSpec spec = spec_of(other);
  return fmt::format("node {} ({}:{})", spec.name, spec.host, spec.port);
}

void deliver(const Station& station, Receiver& receiver, WorkerAddress from, ByteView frame) {
  try {
    receiver.on_peer_frame(from, frame);
  } catch (const DecodeError& error) {
    station.warn(fmt::format("{} sent a malformed frame: {}", station.describe(from.node), error.what()));
  }
}

}  // namespace tw::net

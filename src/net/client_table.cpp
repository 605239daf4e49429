#include "net/client_table.hpp"

#include <fmt/core.h>

#include "net/listener.hpp"

namespace tw::net {
namespace {

constexpr std::size_t max_clients = 4096;

}  // namespace

ClientTable::~ClientTable() {
  for (const auto& [id, connection] : connections_) connection->close();
}

void ClientTable::add(Stream stream, std::function<void(Id, ByteView)> on_frame,
                      std::function<void(Id)> on_closed) {
  if (connections_.size() >= max_clients) {
    return reject(std::move(stream),
                  fmt::format("this thread of the node has {} clients already", max_clients));
  }
  const Id id = ++last_id_;
  stream.reader.set_limit(protocol::max_request_bytes);
  Connection::Handlers handlers{
      .frame = [id, on_frame = std::move(on_frame)](ByteView frame) { on_frame(id, frame); },
      .closed =
          [this, id, on_closed = std::move(on_closed)](const std::string& reason, bool fault) {
            if (fault) station_.warn(fmt::format("disconnected a client: {}", reason));
            connections_.erase(id);
            on_closed(id);
          }};
  connections_[id] = Connection::open(loop_, std::move(stream), std::move(handlers));
  send(id, to_bytes(protocol::HelloReply{station_.welcome()}));
}

void ClientTable::send(Id client, ByteView frame) {
  const auto found = connections_.find(client);
  if (found == connections_.end() || found->second->send(frame)) return;
  station_.warn("disconnected a client that does not read what it is sent");
  found->second->fail("too much is waiting");
}

void ClientTable::send_to_all(ByteView frame) {
  for (const auto& [id, connection] : connections_) send(id, frame);
}

std::size_t ClientTable::unsent(Id client) const {
  const auto found = connections_.find(client);
  return found == connections_.end() ? 0 : found->second->unsent();
}

}  // namespace tw::net

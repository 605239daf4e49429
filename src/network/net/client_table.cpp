#include "net/client_table.hpp"

#include <fmt/core.h>

#include "net/listener.hpp"

namespace tw::net {
namespace {

constexpr std::size_t max_clients = 4096;
constexpr long max_of_one_client = 256;

}  // namespace

std::shared_ptr<Ration> Rations::of(const std::string& holder, bool trusted) {
  if (holder.empty()) return std::make_shared<Ration>(Ration::for_operator());
  std::weak_ptr<Ration>& known = known_[holder];
  std::shared_ptr<Ration> ration = known.lock();
  if (!ration)
    known = ration = std::make_shared<Ration>(trusted ? Ration::for_operator() : Ration::for_client());
  return ration;
}

std::optional<std::string> objection_to_client(std::size_t clients, std::size_t most,
                                               const std::string& holder, bool trusted,
                                               const std::shared_ptr<Ration>& ration) {
  if (clients >= most + (trusted ? most / 8 : 0))
    return fmt::format("this thread of the node has {} clients already", clients);
  if (trusted || ration.use_count() <= max_of_one_client) return std::nullopt;
  return fmt::format("{} has {} connections to this thread of the node already", holder, max_of_one_client);
}

ClientTable::~ClientTable() {
  for (const auto& [id, connection] : connections_) connection->close();
}

void ClientTable::add(Stream stream, std::function<void(Id, ByteView)> on_frame,
                      std::function<void(Id)> on_closed) {
  const trust::Peer* peer = stream.peer();
  const bool trusted = peer == nullptr || peer->operates();
  const std::string who = peer != nullptr ? peer->label() : "a client";
  std::shared_ptr<Ration> ration = rations_.of(peer != nullptr ? who : "", trusted);
  if (const auto objection = objection_to_client(connections_.size(), max_clients, who, trusted, ration))
    return reject(std::move(stream), *objection);
  const Id id = ++last_id_;
  const std::uint32_t version = stream.version;
  stream.reader.set_limit(trusted ? protocol::max_request_bytes : protocol::max_untrusted_request_bytes);
  Connection::Handlers handlers{
      .frame = [id, on_frame = std::move(on_frame)](ByteView frame) { on_frame(id, frame); },
      .closed =
          [this, id, who, on_closed = std::move(on_closed)](const std::string& reason, bool fault) {
            if (fault) station_.warn(fmt::format("disconnected {}: {}", who, reason));
            connections_.erase(id);
            on_closed(id);
          }};
  connections_[id] = Connection::open(loop_, std::move(stream), std::move(handlers));
  connections_[id]->ration(std::move(ration));
  // A new client goes by this time. If it shares our host, it cannot see that the clock is wrong.
  const auto lead = tells_ == Tells::time_of_peers ? station_.lead_over_peers() : Duration{};
  protocol::Welcome welcome = station_.welcome(version);
  welcome.now -= lead.value_or(Duration{});
  welcome.correction -= lead.value_or(Duration{});
  welcome.is_unconfirmed = !lead;
  send(id, to_bytes(protocol::HelloReply{welcome}));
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
  if (found == connections_.end()) return 0;
  return found->second->is_throttled() ? max_unsent_bytes : found->second->unsent();
}

}  // namespace tw::net

#pragma once

#include <unordered_map>

#include "net/connection.hpp"
#include "net/station.hpp"

namespace tw::net {

/// The client connections that one thread serves.
class ClientTable {
 public:
  using Id = std::uint64_t;

  ClientTable(EventLoop& loop, const Station& station) : loop_(loop), station_(station) {}
  ~ClientTable();
  ClientTable(const ClientTable&) = delete;
  ClientTable& operator=(const ClientTable&) = delete;

  /// Welcomes a caller whose Hello has been checked, unless there are too many.
  void add(Stream stream, std::function<void(Id, ByteView)> on_frame, std::function<void(Id)> on_closed);
  /// A client that lets too much pile up is disconnected. One that has gone is passed over.
  void send(Id client, ByteView frame);
  void send_to_all(ByteView frame);
  void disconnect_all(const std::string& reason) {
    for (const auto& [id, connection] : decltype(connections_){connections_}) connection->fail(reason);
  }
  /// That client will see its connection close only when this process ends.
  void hold_until_exit(Id client) { connections_.at(client)->outlive_owner(); }
  /// A client that has had its share of the thread counts as one that has taken nothing.
  [[nodiscard]] std::size_t unsent(Id client) const;

 private:
  std::shared_ptr<Ration> ration_of(const trust::Peer* peer);

  EventLoop& loop_;
  const Station& station_;
  Id last_id_ = 0;
  std::unordered_map<Id, std::shared_ptr<Connection>> connections_;
  std::unordered_map<std::string, std::weak_ptr<Ration>> rations_;  // By holder; its connections own it.
};

}  // namespace tw::net

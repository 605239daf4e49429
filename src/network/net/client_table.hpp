#pragma once

#include <unordered_map>

#include "net/connection.hpp"
#include "net/station.hpp"

namespace tw::net {

/// The rations of one thread, by certificate's holder. Its connections and calls own each.
class Rations {
 public:
  /// Callers without a certificate have no `holder`, and get one each.
  std::shared_ptr<Ration> of(const std::string& holder, bool trusted);

 private:
  std::unordered_map<std::string, std::weak_ptr<Ration>> known_;
};

/// Why a thread that has `clients` of `most` takes no other, if it does not. Operators have a little more
/// room.
std::optional<std::string> objection_to_client(std::size_t clients, std::size_t most,
                                               const std::string& holder, bool trusted,
                                               const std::shared_ptr<Ration>& ration);

/// The client connections that one thread serves.
class ClientTable {
 public:
  using Id = std::uint64_t;

  /// The time in a Welcome. To find that of the peers may wait for another thread, which no worker should.
  enum class Tells : std::uint8_t { own_time, time_of_peers };

  ClientTable(EventLoop& loop, const Station& station, Tells tells = Tells::time_of_peers)
      : loop_(loop), station_(station), tells_(tells) {}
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
  Rations& rations() { return rations_; }

 private:
  EventLoop& loop_;
  const Station& station_;
  Tells tells_;
  Id last_id_ = 0;
  std::unordered_map<Id, std::shared_ptr<Connection>> connections_;
  Rations rations_;
};

}  // namespace tw::net

#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>
#include <string>

#include "protocol/permit.hpp"
#include "protocol/seat_frames.hpp"
#include "shard/lead/leader_parts.hpp"
#include "shard/serve/command_window.hpp"
#include "shard/serve/misfits.hpp"
#include "shard/serve/slowest_of_late.hpp"
#include "shard/settings/ingress_types.hpp"

namespace tw::shard {

/// Takes clients' messages into ingress ports: each once, however often it is sent.
class IngressDesk {
 public:
  static constexpr std::size_t max_name_bytes = 200;
  static constexpr std::size_t max_shards_listed = 4096;

  struct Caller {
    SlowestOfLate readings;
    std::string certificate;
    bool is_driver = false;
    std::optional<Duration> clock_ahead;
    std::optional<CommandWindow> commands;
    protocol::ClientVersion version{};
  };

  struct Contact {
    Time at = Time::min();
    const Caller* caller = nullptr;  // Null if it has gone.
  };

  IngressDesk(const LeaderParts& parts, order::Engine& engine, Tables& tables);

  void tell_epoch(ClientId client, const protocol::GetEpoch& request);
  void open(ClientId client, const protocol::OpenSession& request, const protocol::Permit& permit);
  void list_shards(ClientId client, const protocol::ListShards& request);
  /// `no_room` says why the shard can save nothing more just now, if that is so.
  void publish(ClientId client, protocol::Items items, const protocol::Permit& permit,
               const std::optional<std::string>& no_room);
  void tell_progress(ClientId client, const protocol::GetProgress& request, const protocol::Permit& permit);
  void take_seat(ClientId client, const protocol::TakeSeat& request);
  void find_seats(ClientId client, const protocol::FindSeats& request) const;
  void force_off(ClientId client, const protocol::ForceOff& request, const protocol::Permit& permit);
  void readmit(ClientId client, const protocol::Readmit& request, const protocol::Permit& permit);
  void take_clock(ClientId client, const protocol::TellClock& told);
  void take_counts(ClientId client, const protocol::CommandCounts& counts);
  /// Refuses, for the time being, all that the client has sent and is not saved.
  void turn_away(ClientId client, std::string reason);
  /// As the client said at its opening, of the ports that it may use.
  [[nodiscard]] std::span<const protocol::Unsaved> unsaved_of(ClientId client) const;
  /// Whether no other connection had opened the client's session under this leader.
  [[nodiscard]] bool was_first_to_resume(ClientId client) const;
  void close(ClientId client);
  void forget(ClientId client);

  [[nodiscard]] bool is_port(std::uint32_t federate) const { return ports_[federate].schema != nullptr; }
  /// Since this desk was opened.
  [[nodiscard]] Contact last_contact(std::uint32_t port) const;
  [[nodiscard]] Time opened_at() const { return opened_at_; }
  IngressTypes& types() { return types_; }
  Misfits& misfits() { return misfits_; }
  [[nodiscard]] const Misfits& misfits() const { return misfits_; }

 private:
  /// All that checking a message needs, close together.
  struct alignas(cache_line_bytes) Port {
    const Schema* schema = nullptr;  // Null for a federate that is no ingress port.
    std::uint32_t plain_size = 0;    // If it is not zero, any bytes of this size are a value.
    bool client_tags = false;
    Duration max_ahead{};
    Time heard_at = Time::min();
    ClientId client = 0;
    std::vector<std::uint32_t> dicts;
    const history::Tenure* tenure = nullptr;  // If it is in a seat.
    std::array<const void*, 4> route{};       // What a message passes on its way to its first reader.
  };

  struct Connection {
    std::string session;
    std::uint64_t holder = 0;
    std::vector<protocol::Unsaved> unsaved;
    const history::Session* held = nullptr;  // Null once it is closed, or another connection has opened it.
    bool refused = false;
    bool was_first_to_resume = false;
    Caller caller;
  };

  void hear(std::uint32_t port, ClientId client) {
    ports_[port].heard_at = engine_.now();
    ports_[port].client = client;
  }
  [[nodiscard]] bool was_last_heard(std::uint32_t port, ClientId client) const {
    return ports_[port].client == client && ports_[port].heard_at != Time::min();
  }
  void sign(std::uint32_t port, tw::Sign sign, const protocol::Permit& permit);
  void force_off(std::uint32_t port, bool bars, const protocol::Permit& permit);
  /// Its items from that number on are refused for the time being, so their seats are not silent.
  void excuse_unsaved(const Connection& connection, std::uint64_t refused);
  void note_absence(history::Absence absence);
  /// Of a holder, or a port outside any seat.
  [[nodiscard]] std::optional<std::string> why_barred(const std::string& name) const;

  /// Null, with a refusal sent, if the client holds no session.
  Connection* connection_of(ClientId client);

  /// A session that has taken a seat, and may still hold it, needs no other right to its ports.
  [[nodiscard]] const protocol::Permit& permit_on(std::uint32_t federate, const std::string& session,
                                                  const protocol::Permit& own) const;
  /// A session outlives its certificate, so each of its connections must have the right to that port's seat.
  [[nodiscard]] std::optional<std::string> objection_to_holder(std::uint32_t port,
                                                               const protocol::Permit& permit) const;
  [[nodiscard]] std::optional<std::string> fault_in_port(std::uint32_t federate,
                                                         const protocol::Permit& permit) const;
  [[nodiscard]] std::optional<std::string> fault_in(const protocol::ItemView& item, ClientId client,
                                                    const std::string& session,
                                                    const protocol::Permit& permit) const;
  [[nodiscard]] bool may_have_unknown_fields(const protocol::ItemView& item) const;
  /// Whether a stamp would hide that it has been on its way for longer than its port's `stale_after`.
  [[nodiscard]] bool is_stale(const protocol::ItemView& item, Time sent_at) const;
  /// `rest` are the items that follow the refused one in its Publish.
  void tell_further_faults(ClientId client, const protocol::Refused& first, protocol::Items rest,
                           const std::string& session, const protocol::Permit& permit);
  /// Whether its port has saved a message with its id.
  [[nodiscard]] bool is_repeat(const protocol::ItemView& item) const;
  /// What is logged of relayed messages, beside their count.
  struct Traces {
    std::vector<history::SavedId> ids;
    std::vector<history::Sequence> sequences;
  };
  /// Publishes a sound message, unless its terms leave it out.
  void take_in(const protocol::ItemView& item, protocol::Saved& saved, Traces& traces);
  /// The latest time that the port takes just now.
  [[nodiscard]] Time latest_on(std::uint32_t federate) const;
  [[nodiscard]] std::string too_far_ahead(std::uint32_t federate, Tag tag) const;
  /// Returns false if each of the owner's fleeting sessions has a client.
  bool forget_an_abandoned_session(const std::string& owner);
  /// How many more places the session may take.
  [[nodiscard]] std::size_t room_for(const history::Session& session) const;
  [[nodiscard]] protocol::Refused out_of_room(const std::string& owner) const;
  /// Only a commit shows that this leader has not been deposed, and knows who holds what.
  void reply_if_leading(ClientId client, protocol::Reply answer) const;
  void record(const history::Session& session);
  void record_saved(const history::Session& before, std::uint64_t through,
                    const std::vector<history::PortCount>& ports, Traces traces);
  void fetch_ahead(ClientId client, protocol::Items items) const;
  /// Unlike `reply_after_commit`, it needs no allocation for each reply.
  void confirm_after_commit(ClientId client, const protocol::Saved& saved);
  /// A receipt for readings hurries no entry.
  void confirm_readings(ClientId client, std::uint64_t through);
  void send_receipts(std::uint64_t turnover);
  void evict_holder(const std::string& session);

  LeaderParts parts_;
  order::Engine& engine_;
  Tables& tables_;
  IngressTypes types_{parts_};
  Misfits misfits_{parts_};
  Time opened_at_ = engine_.now();
  std::set<std::uint64_t> unresumed_;  // The holders of the sessions that it found.
  std::vector<Port> ports_;            // By federate.
  boost::unordered_flat_map<ClientId, Connection> connections_;
  std::map<std::string, ClientId> holders_;
  std::deque<std::pair<ClientId, protocol::Saved>> unconfirmed_;
  struct Receipt {
    ClientId client = 0;
    std::uint64_t through = 0;
    std::uint64_t turnover = 0;  // The gate's.
  };
  std::deque<Receipt> receipts_;
  history::Published published_;            // Its memory is used again.
  std::vector<history::PortCount> counts_;  // Likewise.
  Bytes frame_;
};

}  // namespace tw::shard

#pragma once

#include "base/clock.hpp"
#include "protocol/permit.hpp"
#include "shard/lead/fence.hpp"
#include "shard/lead/links.hpp"
#include "shard/lead/parcel_pacer.hpp"
#include "shard/lead/waiting_frames.hpp"
#include "shard/serve/ingress_desk.hpp"

namespace tw::shard {

template <class T>
concept SessionRequest = std::same_as<T, protocol::OpenSession> || std::same_as<T, protocol::Publish> ||
    std::same_as<T, protocol::GetProgress> || std::same_as<T, protocol::CloseSession> ||
    std::same_as<T, protocol::GetEpoch> || std::same_as<T, protocol::ListShards> ||
    std::same_as<T, protocol::ForceOff> || std::same_as<T, protocol::TakeSeat> ||
    std::same_as<T, protocol::Readmit> || std::same_as<T, protocol::TellClock> ||
    std::same_as<T, protocol::Resend> || std::same_as<T, protocol::FindSeats> ||
    std::same_as<T, protocol::TellCommands> || std::same_as<T, protocol::TellMisfit>;

/// Decides when parcels and clients' messages enter a shard. As a rule that is at once. But a swamped shard
/// takes in only a little more than it has run, since deep queues would fill memory and slow it further. A
/// stopped one takes only so much from clients.
class Admission {
 public:
  /// Says why the shard cannot commit more just now, if that is so.
  using NoRoom = std::function<std::optional<std::string>()>;

  Admission(const LeaderParts& parts, order::Engine& engine, Tables& tables, Links& links, const Fence& fence,
            NoRoom no_room);
  Admission(const Admission&) = delete;
  Admission& operator=(const Admission&) = delete;

  /// Throws DecodeError.
  void on_link_frame(WorkerAddress from, const Envelope& envelope, ByteView message);
  /// It holds a SessionRequest.
  void on_request(ClientId client, const protocol::Request& request, const protocol::Permit& permit);
  void on_items(ClientId client, const protocol::Items& items, const protocol::Permit& permit);
  void forget(ClientId client);
  /// For as long as the present stop stands. A client that works off a backlog would keep it from its rest.
  void turn_away_late_tags() { closed_stop_ = parts_.state.stop; }
  [[nodiscard]] const IngressDesk& ingress() const { return ingress_; }
  IngressTypes& ingress_types() { return ingress_.types(); }

  /// Frames wait that the shard now needs.
  [[nodiscard]] bool has_due() const {
    if (parcels_.empty() && requests_.empty() && pacer_.empty()) [[likely]]
      return false;
    return parcels_.has_due(limit()) || requests_.has_due(limit_for_clients()) || has_due_in_pacer();
  }
  /// Nothing may time out, since its message may be among the frames that wait.
  [[nodiscard]] bool bars_timeouts() const { return !pacer_.empty() || has_due(); }
  [[nodiscard]] ParcelPacer& pacer() { return pacer_; }
  /// Lets in a due frame of each kind.
  void admit_some();

 private:
  [[nodiscard]] bool has_due_in_pacer() const { return !pacer_.empty() && pacer_.has_due(pace()); }
  /// The time by which the pacer's parcels are judged. Once a deadline has passed, all are due.
  [[nodiscard]] Duration pace() const;
  /// Returns how many messages have entered the shard.
  std::uint64_t take_parcel(WorkerAddress from, const Envelope& envelope, ByteView message);
  void warn_of_dropped_parcel(ShardId sender, const DecodeError& error) const;
  /// Some of that shard's messages have long been queued here.
  [[nodiscard]] bool feeds_backlog(ShardId sender) const;
  [[nodiscard]] Time limit() const;
  [[nodiscard]] Time limit_for_clients() const;
  [[nodiscard]] bool stop_needs_no_ingress() const;
  [[nodiscard]] Time first_tag(protocol::Items items) const;
  /// The fence admits one of the request's ports, or one whose items the client has behind it.
  [[nodiscard]] bool is_waited_for(ClientId client, protocol::Items items) const;
  /// Returns the permit for a request that is to wait, or null if the client has been turned away instead.
  std::shared_ptr<const protocol::Permit> let_wait(ClientId client, const protocol::Permit& permit);
  void publish(ClientId client, const protocol::Items& items, const protocol::Permit& permit);
  void serve(ClientId client, const protocol::Request& request, const protocol::Permit& permit);

  LeaderParts parts_;
  order::Engine& engine_;
  Links& links_;
  const Fence& fence_;
  Clock& clock_;
  NoRoom no_room_;
  IngressDesk ingress_;
  ParcelPacer pacer_;
  WaitingFrames parcels_;  // They have passed the pacer.
  WaitingFrames requests_;
  /// One copy for all of a client's requests that wait.
  boost::unordered_flat_map<ClientId, std::weak_ptr<const protocol::Permit>> permits_;
  std::optional<Tag> closed_stop_;
  std::optional<Tag> counted_stop_;
  std::size_t taken_past_stop_ = 0;  // Bytes, past that stop.
  mutable Tag checked_stop_;
  mutable std::uint32_t ports_past_stop_ = 0;  // No ingress port before this federate is short of that stop.
  mutable Channel channels_past_stop_ = 0;     // Nor is any exported channel before this one.
};

}  // namespace tw::shard

#pragma once

#include "protocol/permit.hpp"
#include "shard/lead/credit.hpp"
#include "shard/lead/request_queue.hpp"
#include "shard/serve/ingress_sessions.hpp"

namespace tw::shard {

template <class T>
concept SessionRequest = std::same_as<T, protocol::OpenSession> || std::same_as<T, protocol::Publish> ||
    std::same_as<T, protocol::GetProgress> || std::same_as<T, protocol::CloseSession>;

/// Decides when clients' messages enter a shard. As a rule that is at once. Those beyond the shard's credit
/// wait while it has other work. A stopped shard takes only so much.
class Admission {
 public:
  Admission(const LeaderParts& parts, const Credit& credit, IngressSessions& ingress)
      : parts_(parts), credit_(credit), ingress_(ingress) {}

  /// It holds a SessionRequest.
  /// Unless it `may_serve` it now, the request waits for `admit_next`.
  void on_request(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
                  bool may_serve);
  void forget(ClientId client);

  /// A shard with nothing to run may be waiting for any of the frames.
  void set_idle(bool idle) { idle_ = idle; }
  /// Frames wait that the shard now needs, so nothing may time out.
  [[nodiscard]] bool has_due() const { return !requests_.empty() && requests_.has_due(limit()); }
  void admit_next() { requests_.open_next(); }

 private:
  [[nodiscard]] Time limit() const;
  [[nodiscard]] bool is_past_stop_allowance() const;
  [[nodiscard]] bool stop_needs_no_ingress() const;
  [[nodiscard]] Time first_tag(const protocol::Request& request) const;
  void serve(ClientId client, const protocol::Request& request, const protocol::Permit& permit);

  LeaderParts parts_;
  const Credit& credit_;
  IngressSessions& ingress_;
  RequestQueue requests_;
  bool idle_ = false;
  std::optional<Tag> counted_stop_;
  std::size_t taken_past_stop_ = 0;  // Bytes, past that stop.
  mutable Tag checked_stop_;
  mutable std::uint32_t ports_past_stop_ = 0;  // No ingress port before this federate is short of that stop.
  mutable Channel channels_past_stop_ = 0;     // Nor is any exported channel before this one.
};

}  // namespace tw::shard

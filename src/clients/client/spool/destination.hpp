#pragma once

#include "client/spool/file.hpp"

namespace tw::client {

/// A spool's port in one federation, through one client. Calls wait for their answers, and throw ClientError.
class SpoolDestination {
 public:
  struct Identity {
    std::uint64_t federation = 0;
    Duration origin{};  // Since the Unix epoch.
    Schema schema;
    bool client_tags = false;
    std::uint32_t generation = 0;
  };

  struct Tenure {
    std::string port;
    Tag first;                         // That the port takes.
    std::vector<std::uint32_t> dicts;  // As in PortRange.
  };

  virtual ~SpoolDestination() = default;

  // Any thread may call these two.
  [[nodiscard]] virtual const Identity& identity() const = 0;
  [[nodiscard]] virtual Time now() const = 0;

  /// Throws if the nodes no longer take this client, as after a restore. It asks them nothing.
  virtual void require_welcome() const {}
  /// Shuts out the session's publisher, and then tells how many messages it saved. No change drops a count.
  virtual std::int64_t final_count(const SpoolFile::Session& session) = 0;
  virtual void forget(const SpoolFile::Session& session) = 0;

  /// The calls below go to this new session.
  virtual void begin(const std::string& session) = 0;
  virtual Tenure sign_on() = 0;
  /// Waits until they are saved.
  virtual void send(std::span<const Outgoing> items) = 0;
  virtual void sign_off(Sign why) = 0;
};

std::unique_ptr<SpoolDestination> find_destination(const std::shared_ptr<Hub>& hub,
                                                   const SpoolOptions& options,
                                                   const std::optional<RawSpool::Type>& type);

}  // namespace tw::client

#pragma once

#include "client/spool/address.hpp"
#include "client/spool/stored.hpp"
#include "tagwarden/client_spool.hpp"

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
    Facts facts;  // Of each of the port's readers.
  };

  struct Tenure {
    Tag first;                         // That the port takes.
    std::vector<std::uint32_t> dicts;  // As in PortRange.
  };

  virtual ~SpoolDestination() = default;

  // Any thread may call these two.
  [[nodiscard]] virtual const Identity& identity() const = 0;
  [[nodiscard]] virtual Time now() const = 0;

  /// Throws if the nodes no longer take this client, as after a restore. It asks them nothing.
  virtual void require_welcome() const {}
  /// Shuts out the session's publisher, and then tells what it saved. No change drops a count.
  virtual spooled::Count final_count(const spooled::Session& session) = 0;
  virtual void forget(const spooled::Session& session) = 0;

  /// The calls below go to this session, and fail if the federation goes back to before this call. Returns
  /// what it saved earlier.
  virtual spooled::Count begin(const std::string& session) = 0;
  virtual Tenure sign_on() = 0;
  /// Waits until they are saved.
  virtual void send(std::span<const Outgoing> items) = 0;
  /// Has `step` run on the client's thread, and again after each time that it returns.
  virtual void run_reminder(const std::function<Duration()>& /*step*/) {}
  /// For that step, so it waits for nothing. Returns false if the last such item is not saved, or in trouble.
  virtual bool remind(const Outgoing& /*silence*/) { return false; }
  /// Since `begin`, and of any kind.
  [[nodiscard]] virtual std::int64_t items_saved() const = 0;
  virtual void sign_off(Sign why) = 0;

  /// Repeats a sign-off that is saved, if the port can have signed on by itself.
  virtual void stay_off(const std::string& session, Sign why) = 0;
};

/// A restore may have brought back one of the `former` ports, with what the spool had sent there.
std::unique_ptr<SpoolDestination> find_destination(const std::shared_ptr<Hub>& hub,
                                                   const SpoolOptions& options,
                                                   const std::optional<RawSpool::Type>& type,
                                                   std::span<const SpoolAddress> former,
                                                   const std::optional<Schema>& of_file = {});

/// Whether this is the federation of the notes, and has a port of their type at `to`, and none at `from`.
bool has_moved(const std::shared_ptr<Hub>& hub, const SpoolAddress& from, const SpoolOptions& to,
               const spooled::Notes& notes);

}  // namespace tw::client

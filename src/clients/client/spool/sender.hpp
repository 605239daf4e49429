#pragma once

// What was sent may be saved or not, and only its shard knows. So the spool binds each message and sign-off
// to a session, on its disk, before it sends it. After any failure it shuts its sessions out and reads their
// final counts, and goes on from where those reach, perhaps at another seat. The answer is never taken for
// more than the present state of one federation, since any backup may be restored next.

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "client/spool/destination.hpp"
#include "client/spool/file.hpp"

namespace tw::client {

struct HostClocks {
  /// The same for as long as `since_boot` counts on.
  std::uint64_t boot = 0;
  std::function<Duration()> since_boot;
  std::function<Duration()> wall_time;

  static HostClocks real();
};

/// A spool without its thread. One thread calls `attach`, `work`, `rest` and `fail`, and any the others.
class SpoolSender {
 public:
  SpoolSender(SpoolOptions options, const std::optional<RawSpool::Type>& type,
              const SpoolFile::HasMoved& has_moved = {}, HostClocks host = HostClocks::real());

  std::uint64_t add(std::span<const Bytes> payloads, const Facts& encoded_by = {});
  void want(Sign sign);
  void flush(Duration timeout);
  Bytes discard(std::uint64_t number);
  std::uint64_t taken();
  std::uint64_t unsaved();
  Schema schema(Duration timeout);
  std::optional<Schema> known_schema();
  Facts facts();
  std::vector<SpoolAddress> former_addresses();

  /// Begins anew, as it must at first and once either of these has thrown.
  void attach(std::shared_ptr<SpoolDestination> destination);
  /// Does some of what is due, and returns whether there is more.
  bool work();
  /// Waits until there may be work.
  void rest(const std::stop_token& stop);
  /// Tells of the trouble, and waits a little longer each time.
  void fail(const std::string& trouble, const std::stop_token& stop);

 private:
  struct Shift {
    SpoolDestination::Tenure tenure;
    spooled::Place reached;
    bool is_new_session = false;  // So it is known how many items that has.
  };

  template <class Call, class... Arguments>
  auto locked(Call call, Arguments&&... arguments) {
    const std::scoped_lock lock(mutex_);
    return (file_.*call)(std::forward<Arguments>(arguments)...);
  }

  /// Since the Unix epoch, and by the federation's clock once there has been a connection.
  [[nodiscard]] Duration wall_time() const;
  /// By the federation's clock, unless the host has booted since and had not yet connected then.
  [[nodiscard]] Duration time_made(const SpoolFile::Message& message) const;
  void report(const std::string& trouble) const;
  /// Asks the federation how far it has got. The latest session is not asked if its count is given.
  void settle(const std::optional<spooled::Count>& of_latest = {});
  void begin_shift(const SpoolFile::Due& due);
  /// Translates the others for the port. Returns whether there were any.
  /// For a message of a later version than the port's. Throws ClientError if that would lose a value.
  void leave_out_unknown_fields(const Schema& of_port, SpoolFile::Message& message);
  bool set_aside_faulty(const Shift& shift, SpoolFile::Due& due);
  void send(Shift& shift, std::vector<SpoolFile::Message> messages, Time now);
  Outgoing silence_until(Shift& shift, Time now) const;
  /// On the client's thread, it makes the routine promises while the spool's own thread rests, since waking
  /// that would cost more than all the rest of a promise. Returns how long until it is to run again.
  Duration remind();
  void sign_off(Sign why);
  void prune();
  void wait_until(std::unique_lock<std::mutex>& lock, Duration timeout, const std::function<bool()>& done);

  const SpoolOptions options_;
  const HostClocks host_;
  Duration booted_at_{};        // By the federation's clock, as of the last connection.
  std::optional<Shift> shift_;  // While it is signed on.
  bool has_just_settled_ = false;
  std::int64_t lost_ = 0;  // As it was last reported.
  Duration pause_{};
  Duration prune_at_{};

  std::mutex mutex_;
  std::condition_variable_any changed_;
  SpoolFile file_;
  spooled::Meaning meaning_;  // A run keeps to the facts that its first connection found, as a client does.
  std::shared_ptr<SpoolDestination> destination_;
  std::uint64_t asked_ = 1;  // Counts the calls that make work.
  std::uint64_t done_ = 0;   // All their work is done through this one.
  std::uint64_t progress_ = 0;
  std::optional<Duration> remind_at_;  // A steady time, while the thread rests and leaves `shift_` alone.
  std::string trouble_;
};

}  // namespace tw::client

#pragma once

#include <optional>

#include "client/spool/database.hpp"
#include "tagwarden/client_spool.hpp"

namespace tw::client {

/// All that a spool knows. Each change is atomic, and is synced before its call returns. It is for one thread
/// at a time. Times count from the Unix epoch.
class SpoolFile {
 public:
  struct Head {
    std::string destination;
    std::optional<Schema> schema;
    Sign wanted = Sign::on;
    bool may_be_signed_on = true;
    Duration origin{};
    std::vector<std::uint64_t> federations;  // That it has sent to. Each later one is a restored one.
  };

  struct Message {
    std::int64_t number = 0;
    Duration made{};
    Bytes payload;
    bool is_damaged = false;
  };

  /// A session is written by one publisher, within one tenure. The messages that are bound to it have the
  /// places 1 to `bound`, and its shard counts how many it has saved.
  struct Session {
    std::string name;
    std::string port;  // Empty until a message is bound.
    std::int64_t bound = 0;
    std::int64_t saved = 0;
    std::int64_t generation = 0;
  };

  /// Throws ClientError if the file is for another destination, or another type.
  SpoolFile(const SpoolOptions& options, const std::optional<Schema>& schema);

  [[nodiscard]] const Head& head() const { return head_; }
  std::int64_t taken();
  std::int64_t unsaved();

  void add(std::span<const Bytes> payloads, Duration made);
  void want(Sign sign);
  void note_signed_off();
  /// Throws ClientError for a federation or a type that the messages are not for. With a restored federation,
  /// every session is unsettled again.
  void meet(std::uint64_t federation, Duration origin, const Schema& schema);

  /// The federation has lost messages that it had saved, so every session is unsettled again.
  void note_rollback();
  /// The latest that still has a saved message here, if any has.
  std::vector<Session> latest_saved();

  void begin(const Session& session);
  /// The first few that no session has.
  std::vector<Message> unbound();
  void bind(Session& session, std::span<const Message> messages);
  void note_saved(Session& session, Duration now);

  /// Those whose final count is not known, oldest first.
  std::vector<Session> unsettled();
  /// The session has saved just that many, for good. Its other messages are unbound. Returns how many more it
  /// lacks that are no longer here.
  std::int64_t settle(const Session& session, std::int64_t count, Duration now);

  void set_aside(std::int64_t number, const std::string& reason);
  std::optional<MessageRefused> first_set_aside();
  Bytes discard(std::int64_t number);

  /// Drops the messages that were saved before then. Returns the settled sessions that have none left.
  std::vector<Session> prune(Duration saved_before);
  void forget(const Session& session);

 private:
  /// Saves the head that `edit` leaves, in one commit with whatever else it does.
  void change(const std::function<void(Head&)>& edit);
  void take_type(Head& head, const Schema& schema) const;
  void unsettle_all(Head& head);
  void mark_saved(const Session& session, std::int64_t count, Duration now);
  std::vector<Session> sessions(std::string_view sql);

  Head head_;
  std::string name_;
  Database database_;
};

}  // namespace tw::client

#pragma once

// A file on the client's own disk, through which messages reach one port exactly once.

#include "tagwarden/client.hpp"

namespace tw {

struct SpoolOptions {
  /// It is made if it is not there. One process has it at a time, and it is never to be copied.
  std::filesystem::path file;
  /// An ingress port, or with a pool a bank of its seats. If the client tags it, its type's last field must
  /// be `std::optional<tw::Time> first_tag`, which the spool sets when a message cannot have that tag.
  std::string port;
  /// The spool holds a seat of this pool, and nothing else may publish to that seat.
  std::string pool;
  std::string holder;
  /// How long a message stays after it is saved, for a federation that is restored from a backup.
  Duration keep = std::chrono::days{7};
  /// How often the port's readers are told that nothing more has come.
  Duration progress_every = std::chrono::milliseconds{250};
  /// Hears why messages are not being saved. It runs on the spool's thread, and must not throw.
  std::function<void(const std::string&)> on_trouble;
};

/// Gives the spool a client, on the spool's thread: at first, and again after each failure. It may throw.
using Connect = std::function<Client()>;

/// Takes messages with or without a connection, and sends them in order from a thread of its own. It tags
/// them, declares the port's progress, and signs on and off. Any thread may call it. Destroying it loses
/// nothing, and does not sign off.
class RawSpool {
 public:
  struct Type {
    Schema schema;
    Facts facts;
  };

  /// Throws ClientError if the file is in use, beyond repair, or for another port. Without a type, it takes
  /// the port's.
  RawSpool(SpoolOptions options, Connect connect, std::optional<Type> type = std::nullopt);

  /// Once this returns, the messages are synced to the file and the spool is to be signed on. If it throws,
  /// none was taken. Returns the last one's number. A program that encodes by `facts()` passes those,
  /// so that the messages keep their meaning if the port has others by now.
  std::uint64_t send(std::span<const Bytes> payloads, const Facts& encoded_by = {});

  /// These are synced too. Each takes its turn among the messages. A new spool starts as signed on.
  void sign_on();
  void sign_off(Sign why = Sign::parked);

  /// Waits until every message is saved, and the spool is signed on or off as it was last asked. Throws
  /// Unavailable after `timeout` without progress. Throws MessageRefused if a message has been set aside.
  void flush(Duration timeout = std::chrono::seconds{30});
  /// Drops a message that has been set aside, and returns it.
  Bytes discard(std::uint64_t number);

  /// How many messages the file has ever taken. They are numbered from 1.
  [[nodiscard]] std::uint64_t taken() const;
  /// How many of them are yet to be sent, or to be confirmed.
  [[nodiscard]] std::uint64_t unsaved() const;
  /// A spool that has no type and has never connected waits for that, or throws Unavailable.
  [[nodiscard]] Schema schema(Duration timeout = std::chrono::seconds{30}) const;
  /// The port's units and enumerators, as of the last connection.
  [[nodiscard]] Facts facts() const;

 private:
  class Running;

  [[nodiscard]] Running& running() const;

  std::shared_ptr<Running> running_;
};

template <class T>
class Spool : public RawSpool {
 public:
  Spool(SpoolOptions options, Connect connect) : RawSpool(std::move(options), std::move(connect), type()) {}

  std::uint64_t publish(const T& value) {
    const Bytes payload = to_bytes(value);
    return send({&payload, 1});
  }

 private:
  static Type type() {
    Type described{schema_of<T>(), {}};
    detail::add_facts<T>(described.facts, "message");
    return described;
  }
};

}  // namespace tw

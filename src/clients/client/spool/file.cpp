#include "client/spool/file.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

namespace tw::client {
namespace {

constexpr std::int64_t spool_application_id = 0x74777370;  // "twsp"
constexpr std::int64_t spool_format = 1;
constexpr std::size_t spool_batch_bytes = std::size_t{1} << 20U;

std::string destination_of(const SpoolOptions& options) {
  if (options.file.empty() || options.port.empty()) throw ClientError("a spool needs a file and a port");
  if (options.pool.empty() != options.holder.empty())
    throw ClientError("a spool has both a pool and a holder, or neither");
  if (options.pool.empty()) return options.port;
  return fmt::format("{} of {}'s seat in {}", options.port, options.holder, options.pool);
}

void create_tables(Database& database) {
  database.run("PRAGMA application_id = 0x74777370");
  database.run("PRAGMA user_version = 1");
  database.run("CREATE TABLE head (one INTEGER PRIMARY KEY, encoded BLOB)");
  database.run(
      "CREATE TABLE sessions (name TEXT PRIMARY KEY, generation INTEGER, port TEXT, bound INTEGER DEFAULT 0, "
      "saved INTEGER DEFAULT 0, settled INTEGER DEFAULT 0)");
  database.run(
      "CREATE TABLE messages (number INTEGER PRIMARY KEY AUTOINCREMENT, made INTEGER, payload BLOB, "
      "checksum INTEGER, session TEXT, place INTEGER, saved_at INTEGER, set_aside TEXT)");
  database.run("CREATE INDEX by_place ON messages (session, place)");
  database.run("CREATE INDEX by_saving ON messages (saved_at)");
}

/// SQLite does not check its pages.
std::int64_t checksum_of(Duration made, ByteView payload) {
  return static_cast<std::int64_t>(XXH3_64bits_withSeed(payload.data(), payload.size(), made.count()));
}

}  // namespace

SpoolFile::SpoolFile(const SpoolOptions& options, const std::optional<Schema>& schema)
    : head_{.destination = destination_of(options)}, name_(options.file.string()), database_(options.file) {
  const bool is_new = database_.number("SELECT count(*) FROM sqlite_schema") == 0;
  if (!is_new && database_.number("PRAGMA application_id") != spool_application_id)
    throw ClientError(name_ + " is not a spool");
  if (!is_new && database_.number("PRAGMA user_version") != spool_format)
    throw ClientError(name_ + " was written by a later version");
  if (is_new) {
    database_.atomically([&] {
      create_tables(database_);
      database_.run("INSERT INTO head VALUES (1, ?)", {to_bytes(head_)});
    });
  }
  const std::string destination = head_.destination;
  database_.run("SELECT encoded FROM head", {}, [&](Database::Row row) {
    head_ = from_bytes<Head>(row.bytes(0));
    return false;
  });
  if (head_.destination != destination)
    throw ClientError(
        fmt::format("{} is the spool for {}, not for {}", name_, head_.destination, destination));
  // This also takes the file's lock.
  change([&](Head& head) {
    if (schema) take_type(head, *schema);
  });
}

void SpoolFile::change(const std::function<void(Head&)>& edit) {
  Head next = head_;
  database_.atomically([&] {
    edit(next);
    database_.run("UPDATE head SET encoded = ?1 WHERE encoded != ?1", {to_bytes(next)});
  });
  head_ = std::move(next);
}

void SpoolFile::take_type(Head& head, const Schema& schema) const {
  if (head.schema && head.schema->nodes == schema.nodes) return;
  if (head.schema) {
    throw ClientError(
        fmt::format("{} is a spool of {}, which does not have the shape of {}. Another type "
                    "needs another file",
                    name_, head.schema->name, schema.name));
  }
  head.schema = schema;
}

std::int64_t SpoolFile::taken() { return database_.number("SELECT seq FROM sqlite_sequence"); }

std::int64_t SpoolFile::unsaved() {
  return database_.number("SELECT count(*) FROM messages WHERE saved_at IS NULL AND set_aside IS NULL");
}

void SpoolFile::add(std::span<const Bytes> payloads, Duration made) {
  change([&](Head& head) {
    for (const Bytes& payload : payloads) {
      head.wanted = Sign::on;
      database_.run("INSERT INTO messages (made, payload, checksum) VALUES (?, ?, ?)",
                    {made.count(), payload, checksum_of(made, payload)});
      ++made;
    }
  });
}

void SpoolFile::want(Sign sign) {
  change([&](Head& head) { head.wanted = sign; });
}

void SpoolFile::note_signed_off() {
  change([](Head& head) { head.may_be_signed_on = false; });
}

void SpoolFile::meet(std::uint64_t federation, Duration origin, const Schema& schema) {
  change([&](Head& head) {
    if (!head.federations.empty() && origin != head.origin)
      throw ClientError(name_ + " is the spool for another federation");
    take_type(head, schema);
    if (!head.federations.empty() && federation == head.federations.back()) return;
    // What it sent again to the restored one would come here a second time.
    if (std::ranges::count(head.federations, federation) > 0)
      throw ClientError(name_ + " has since been sent to a federation that was restored from this one");
    head.origin = origin;
    head.federations.push_back(federation);
    unsettle_all(head);
  });
}

void SpoolFile::unsettle_all(Head& head) {
  head.may_be_signed_on = true;
  database_.run("UPDATE sessions SET settled = 0");
}

void SpoolFile::note_rollback() {
  change([&](Head& head) { unsettle_all(head); });
}

std::vector<SpoolFile::Session> SpoolFile::latest_saved() {
  return sessions(
      "SELECT name, port, bound, saved, generation FROM sessions WHERE EXISTS "
      "(SELECT 1 FROM messages WHERE session = name AND place <= saved) ORDER BY rowid DESC LIMIT 1");
}

void SpoolFile::begin(const Session& session) {
  change([&](Head& head) {
    head.may_be_signed_on = true;
    database_.run("INSERT INTO sessions (name, generation) VALUES (?, ?)",
                  {session.name, session.generation});
  });
}

std::vector<SpoolFile::Message> SpoolFile::unbound() {
  std::vector<Message> found;
  std::size_t bytes = 0;
  database_.run(
      "SELECT number, made, payload, checksum FROM messages WHERE session IS NULL AND place IS NULL AND "
      "set_aside IS NULL ORDER BY number LIMIT 1000",
      {}, [&](Database::Row row) {
        Message& message = found.emplace_back(Message{row.number(0), Duration{row.number(1)}, row.bytes(2)});
        message.is_damaged = row.number(3) != checksum_of(message.made, message.payload);
        bytes += message.payload.size();
        return bytes < spool_batch_bytes;
      });
  return found;
}

void SpoolFile::bind(Session& session, std::span<const Message> messages) {
  std::int64_t place = session.bound;
  database_.atomically([&] {
    for (const Message& message : messages) {
      database_.run("UPDATE messages SET session = ?, place = ? WHERE number = ?",
                    {session.name, ++place, message.number});
    }
    database_.run("UPDATE sessions SET port = ?, bound = ? WHERE name = ?",
                  {session.port, place, session.name});
  });
  session.bound = place;
}

void SpoolFile::mark_saved(const Session& session, std::int64_t count, Duration now) {
  database_.run("UPDATE messages SET saved_at = ? WHERE session = ? AND place > ? AND place <= ?",
                {now.count(), session.name, session.saved, count});
  database_.run("UPDATE sessions SET saved = ? WHERE name = ?", {count, session.name});
}

void SpoolFile::note_saved(Session& session, Duration now) {
  database_.atomically([&] { mark_saved(session, session.bound, now); });
  session.saved = session.bound;
}

std::vector<SpoolFile::Session> SpoolFile::sessions(std::string_view sql) {
  std::vector<Session> found;
  database_.run(sql, {}, [&](Database::Row row) {
    found.push_back({row.text(0), row.text(1), row.number(2), row.number(3), row.number(4)});
    return true;
  });
  return found;
}

std::vector<SpoolFile::Session> SpoolFile::unsettled() {
  return sessions(
      "SELECT name, port, bound, saved, generation FROM sessions WHERE NOT settled ORDER BY rowid");
}

std::int64_t SpoolFile::settle(const Session& session, std::int64_t count, Duration now) {
  const std::int64_t kept = database_.number("SELECT count(*) FROM messages WHERE session = ? AND place > ?",
                                             {session.name, count});
  database_.atomically([&] {
    mark_saved(session, count, now);
    database_.run(
        "UPDATE messages SET session = NULL, place = NULL, saved_at = NULL WHERE session = ? AND place > ?",
        {session.name, count});
    database_.run("UPDATE sessions SET bound = saved, settled = 1 WHERE name = ?", {session.name});
  });
  return session.bound - count - kept;
}

void SpoolFile::set_aside(std::int64_t number, const std::string& reason) {
  database_.run("UPDATE messages SET set_aside = ? WHERE number = ?", {reason, number});
}

std::optional<MessageRefused> SpoolFile::first_set_aside() {
  std::optional<MessageRefused> first;
  database_.run(
      "SELECT number, set_aside FROM messages WHERE saved_at IS NULL AND set_aside IS NOT NULL ORDER BY "
      "number",
      {}, [&](Database::Row row) {
        first.emplace(row.number(0),
                      fmt::format("message {} of {} is set aside: {}", row.number(0), name_, row.text(1)));
        return false;
      });
  return first;
}

Bytes SpoolFile::discard(std::int64_t number) {
  std::optional<Bytes> payload;
  database_.run("DELETE FROM messages WHERE number = ? AND set_aside IS NOT NULL RETURNING payload", {number},
                [&](Database::Row row) {
                  payload = row.bytes(0);
                  return true;
                });
  if (!payload) throw ClientError(fmt::format("{} has not set a message {} aside", name_, number));
  return *std::move(payload);
}

std::vector<SpoolFile::Session> SpoolFile::prune(Duration saved_before) {
  database_.run("DELETE FROM messages WHERE saved_at < ?", {saved_before.count()});
  return sessions(
      "SELECT name, port, bound, saved, generation FROM sessions WHERE settled AND NOT EXISTS "
      "(SELECT 1 FROM messages WHERE session = name)");
}

void SpoolFile::forget(const Session& session) {
  database_.run("DELETE FROM sessions WHERE name = ?", {session.name});
}

}  // namespace tw::client

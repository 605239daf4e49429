#include "client/spool/format_1.hpp"

#include <xxhash.h>

#include <algorithm>

#include "client/spool/stored.hpp"

namespace tw::client::spooled {
namespace {

struct HeadOfFormat1 {
  std::string destination;
  std::optional<Schema> schema;
  Sign wanted = Sign::on;
  bool may_be_signed_on = true;
  Duration origin{};
  std::vector<std::uint64_t> federations;
};

/// The row has `made`, `payload`, `checksum` and `set_aside`. A message that is left without a record is set
/// aside if it has to be sent. Returns the size of its payload.
std::size_t carry_content(std::int64_t number, Database::Row row, Records& fresh) {
  const Message message{.made = Duration{row.number(0)}, .payload = row.bytes(1)};
  const bool is_intact =
      static_cast<std::uint64_t>(row.number(2)) ==
      XXH3_64bits_withSeed(message.payload.data(), message.payload.size(), message.made.count());
  if (is_intact || !row.text(3).empty()) fresh.put(Shelf::messages, number, message);
  return message.payload.size();
}

class Migration {
 public:
  Migration(Database& old, Records& fresh, bool carries_content)
      : old_(old), fresh_(fresh), carries_content_(carries_content) {}

  void run() {
    HeadOfFormat1 was;
    old_.run("SELECT encoded FROM head", {}, [&](Database::Row row) {
      was = from_bytes<HeadOfFormat1>(row.bytes(0));
      return false;
    });
    if (was.destination.empty()) throw ClientError("its head is damaged");
    // Without the table's definition, the file would pass for one that has no messages.
    old_.run(
        "SELECT number, made, payload, checksum, session, place, saved_at, set_aside FROM messages LIMIT 0");
    notes_ = {.destination = was.destination,
              .schema = was.schema,
              .origin = was.origin,
              .federations = was.federations};
    head_.taken.messages = count_taken();
    head_.wanted = was.wanted;
    carry_messages();
    carry_sessions();
    if (was.wanted != Sign::on && (was.may_be_signed_on || has_unsaved_)) {
      fresh_.put(Shelf::sign_offs, head_.taken.sign_offs++, SignOff{head_.taken.messages, was.wanted});
    } else {
      head_.lacks_sign_off = was.wanted != Sign::on;
    }
    fresh_.put(Shelf::notes, 0, notes_);
    fresh_.put(Shelf::head, 0, head_);
  }

 private:
  /// As far as damage allows.
  void read(std::string_view sql, Database::Values values, const std::function<void(Database::Row)>& take) {
    try {
      old_.run(sql, values, [&](Database::Row row) {
        take(row);
        return true;
      });
    } catch (const Database::Malformed&) {
      if (is_sound_) throw;
    }
  }

  std::int64_t highest(std::string_view sql) {
    std::int64_t found = 0;
    read(sql, {}, [&](Database::Row row) { found = std::max(found, row.number(0)); });
    return found;
  }

  /// Nothing checks the counter, so it is raised to what the rest of the file shows.
  std::int64_t count_taken() {
    std::array lasts{highest("SELECT number FROM messages NOT INDEXED"),
                     highest("SELECT number FROM messages INDEXED BY by_saving ORDER BY saved_at"),
                     highest("SELECT number FROM messages INDEXED BY by_place ORDER BY session, place")};
    std::ranges::sort(lasts);  // Any one of them may be damaged.
    const std::int64_t shown = lasts[1] > 0 ? lasts[1] : highest("SELECT sum(bound) FROM sessions");
    return std::max(shown, highest("SELECT seq FROM sqlite_sequence"));
  }

  void carry_messages() {
    std::int64_t first = head_.taken.messages + 1;
    const auto note = [&](Database::Row row) { first = std::clamp<std::int64_t>(row.number(0), 1, first); };
    read("SELECT number FROM messages NOT INDEXED LIMIT 1", {}, note);
    if (!is_sound_) read("SELECT number FROM messages INDEXED BY by_saving ORDER BY saved_at", {}, note);
    head_.pruned.messages = first - 1;
    for (std::int64_t number = first; number <= head_.taken.messages; ++number) {
      std::optional<Fault> fault = is_sound_ ? Fault::discarded : Fault::damaged;
      read(
          "SELECT made, payload, checksum, set_aside, place, saved_at, session FROM messages WHERE number = "
          "?",
          {number}, [&](Database::Row row) { fault = carry_message(number, row); });
      // One that is set aside outlasts those around it.
      const bool is_pruned = fault && number == head_.pruned.messages + 1 && is_sound_;
      if (is_pruned) ++head_.pruned.messages;
      if (fault && !(is_pruned && fault == Fault::discarded)) notes_.set_aside.push_back({number, *fault});
    }
    head_.saved = std::max(head_.saved, head_.pruned);
    if (head_.saved > head_.pruned) head_.savings.push_back({head_.saved, last_saved_at_});
  }

  std::optional<Fault> carry_message(std::int64_t number, Database::Row row) {
    if (carries_content_) carry_content(number, row, fresh_);
    const std::string why = row.text(3);
    if (row.number(4) > 0 && !numbers_[row.text(6)].emplace(row.number(4), number).second)
      throw ClientError("its sessions are damaged");
    if (!why.empty()) {
      if (why.starts_with("it is not")) return Fault::other_type;
      return why.ends_with("twice") ? Fault::key_twice : Fault::damaged;
    }
    const bool is_saved = row.number(5) != 0;
    if (is_saved) head_.saved.messages = number;
    has_unsaved_ = has_unsaved_ || !is_saved;
    last_saved_at_ = std::max(last_saved_at_, Duration{row.number(5)});
    return std::nullopt;
  }

  void carry_sessions() {
    std::optional<Place> end;
    old_.run("SELECT name, generation, bound, settled FROM sessions NOT INDEXED ORDER BY rowid", {},
             [&](Database::Row row) {
               Session session{.name = row.text(0), .generation = row.number(1), .bound = row.number(2)};
               if (const auto numbers = numbers_.extract(session.name)) {
                 const auto& [first_place, first_number] = *numbers.mapped().begin();
                 session.from.messages = first_number - first_place;
                 for (const auto& [place, number] : numbers.mapped()) {
                   for (std::int64_t skipped = session.reach({place}).messages; skipped < number; ++skipped)
                     session.skipped.push_back(skipped);
                   if (session.reach({place}).messages != number)
                     throw ClientError("its sessions are damaged");
                 }
                 end = session.end();
               } else if (end) {
                 session.from = *end;
                 end = session.end();
               } else {
                 // Its messages are pruned, and then the shard may have forgotten it already.
                 if (row.number(3) != 0 && is_sound_) return true;
                 session.from.messages = std::max<std::int64_t>(head_.pruned.messages - session.bound, 0);
                 if (session.end() > head_.pruned) end = session.end();
               }
               fresh_.put(Shelf::sessions, head_.sessions_begun++, session);
               return true;
             });
    if (!numbers_.empty()) throw ClientError("its sessions are damaged");
  }

  Database& old_;
  Records& fresh_;
  bool carries_content_;
  const bool is_sound_ = old_.is_sound();
  Head head_;
  Notes notes_;
  std::map<std::string, std::map<std::int64_t, std::int64_t>> numbers_;  // By session and place.
  Duration last_saved_at_{};
  bool has_unsaved_ = false;
};

}  // namespace

void migrate_format_1(Database& old, Records& fresh) { Migration{old, fresh, true}.run(); }

void begin_migration(Database& database, Records& records) {
  Migration{database, records, false}.run();
  database.run("DROP TABLE head");
  database.run("DROP TABLE sessions");
  database.run("ALTER TABLE messages RENAME TO old_messages");
}

bool is_migrating(Database& database) {
  try {
    return database.number("SELECT count(*) FROM sqlite_schema WHERE name = 'old_messages'") > 0;
  } catch (const Database::Malformed&) {
    return false;
  }
}

void continue_migration(Database& database, Records& records) {
  constexpr std::size_t portion = 16 * Database::page_bytes;
  constexpr std::size_t bytes_of_row = 64;
  std::size_t bytes = 0;
  std::int64_t last = 0;
  database.run("SELECT made, payload, checksum, set_aside, number FROM old_messages ORDER BY number", {},
               [&](Database::Row row) {
                 last = row.number(4);
                 bytes += bytes_of_row + carry_content(last, row, records);
                 return bytes < portion;
               });
  if (bytes < portion) return database.run("DROP TABLE old_messages");
  database.run("DELETE FROM old_messages WHERE number <= ?", {last});
}

}  // namespace tw::client::spooled

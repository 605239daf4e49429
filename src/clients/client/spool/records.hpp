#pragma once

#include "client/spool/database.hpp"
#include "client/spool/piece.hpp"
#include "tagwarden/codec.hpp"

namespace tw::client::spooled {

enum class Shelf : std::uint8_t { messages, head, notes, sign_offs, sessions };

/// Numbered records in an SQLite file. One is read as it was written, or not at all. All but messages are
/// kept twice, and a file that SQLite finds malformed is made anew from the pieces that are intact.
class Records {
 public:
  /// Enough for some hundred sessions.
  static constexpr std::size_t least_reserve = 8 * Database::page_bytes;

  explicit Records(const std::filesystem::path& file);

  /// Nothing has been committed yet.
  [[nodiscard]] bool is_new() const { return is_new_; }

  template <class Record>
  std::optional<Record> get(Shelf shelf, std::int64_t number = 0) {
    const std::optional<Bytes> encoded = read(shelf, number);
    return encoded ? std::optional{from_bytes<Record>(*encoded)} : std::nullopt;
  }

  /// What is there of its record, however damaged.
  Bytes remains_of_message(std::int64_t number);

  /// All that `puts` does is kept, or none. It may be run twice. The commit fails unless it leaves room for
  /// later ones to add `reserve` bytes on a full disk.
  void commit(const std::function<void()>& puts, std::size_t reserve = 0);
  template <class Record>
  void put(Shelf shelf, std::int64_t number, const Record& record) {
    write(shelf, number, to_bytes(record));
  }

  /// Those from `first` through `last`, in as many commits as it takes.
  void erase(Shelf shelf, std::int64_t first, std::int64_t last);

 private:
  Database& database();
  std::optional<Bytes> read(Shelf shelf, std::int64_t number);
  /// As one piece.
  std::optional<Piece> read_copy(std::string_view table, std::int64_t first_row);
  void write(Shelf shelf, std::int64_t number, ByteView encoded);
  void write(const Piece& piece);

  void number_next_commit();
  /// All of the format but the table of messages.
  void create_state();
  void migrate();
  void finish_migration();

  bool is_sound();
  /// Returns whether there was any need.
  bool repair();
  /// Returns false if the file has no head.
  bool salvage();
  void replace_file(const std::function<void(Records&)>& fill);

  std::string name_;
  std::unique_ptr<Database> database_;
  std::filesystem::path file_;
  bool is_new_ = false;
  bool is_checked_ = false;  // Since the last commit, so that many missing records cost one check.
  std::int64_t commit_ = 0;
};

}  // namespace tw::client::spooled

#include "client/spool/records.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "client/spool/format_1.hpp"
#include "os/system_clock.hpp"

namespace tw::client::spooled {
namespace {

constexpr std::int64_t application_id = 0x74777370;  // "twsp"
constexpr std::int64_t format = 2;
constexpr std::array<std::string_view, 3> all_tables{"messages", "state", "state_again"};

constexpr std::int64_t rows_of_record = 1U << 12U;
constexpr std::int64_t rows_of_shelf = 1ULL << 60U;

std::int64_t row_of(Shelf shelf, std::int64_t number) {
  return static_cast<std::int64_t>(shelf) * rows_of_shelf + number * rows_of_record;
}

std::span<const std::string_view> tables_of(std::int64_t row) {
  return row < rows_of_shelf ? std::span{all_tables}.first(1) : std::span{all_tables}.subspan(1);
}

std::string definition_of(std::string_view table) {
  return fmt::format("CREATE TABLE {} (id INTEGER PRIMARY KEY, piece BLOB)", table);
}

std::filesystem::path journal_of(const std::filesystem::path& file) { return file.string() + "-journal"; }

void remove_with_journal(const std::filesystem::path& file) {
  std::error_code ignored;
  std::filesystem::remove(file, ignored);
  std::filesystem::remove(journal_of(file), ignored);
}

/// So that a vehicle can still open a spool that root has looked at.
void give_same_rights(const std::filesystem::path& file, const std::filesystem::path& as) {
  struct stat old {};
  if (::stat(as.c_str(), &old) != 0) return;
  std::ignore = ::chown(file.c_str(), old.st_uid, old.st_gid);
  std::ignore = ::chmod(file.c_str(), old.st_mode);
}

void sync_names_in(const std::filesystem::path& folder) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int error = descriptor >= 0 && ::fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) ::close(descriptor);
  if (error != 0) throw std::system_error(error, std::generic_category(), folder.string());
}

}  // namespace

Records::Records(const std::filesystem::path& file)
    : name_(file.string()),
      database_(std::make_unique<Database>(file)),
      file_(std::filesystem::canonical(file)) {
  std::int64_t found = 0;
  try {
    database_->lock();
    if (database_->number("PRAGMA application_id") == application_id)
      found = database_->number("PRAGMA user_version");
    is_new_ = found == 0 && std::filesystem::file_size(file_) <= Database::page_bytes;
  } catch (const Database::Malformed&) {
    if (salvage()) return;
    throw;
  }
  if (found > format) throw ClientError(name_ + " was written by a later version");
  if (found == 1) {
    migrate();
  } else if (found == format) {
    finish_migration();
    repair();
  } else if (!is_new_ && !salvage()) {
    throw ClientError(name_ + " is not a spool");
  }
}

void Records::number_next_commit() {
  // The clock puts it above a commit that a crash undid, whose pieces may lie in free pages.
  commit_ = std::max<std::int64_t>(commit_ + 1, os::wall_time().count());
  is_checked_ = false;
}

void Records::create_state() {
  database().run(fmt::format("PRAGMA application_id = {}", application_id));
  database().run(fmt::format("PRAGMA user_version = {}", format));
  for (const std::string_view table : tables_of(row_of(Shelf::head, 0))) database().run(definition_of(table));
}

void Records::migrate() {
  const auto by_copy = [&] { replace_file([&](Records& fresh) { migrate_format_1(database(), fresh); }); };
  if (!database().is_sound()) return by_copy();
  try {
    number_next_commit();
    database().atomically([&] {
      create_state();
      begin_migration(database(), *this);
      database().run(definition_of(all_tables[0]));
      database().reserve(least_reserve);
    });
  } catch (const Database::InDoubt&) {
    throw;
  } catch (const ClientError&) {
    return by_copy();  // Some damage shows only when the file is written.
  }
  finish_migration();
}

// No repair may come first, since it would find none of the messages that have yet to move.
void Records::finish_migration() {
  while (is_migrating(database())) {
    number_next_commit();
    database().atomically([&] {
      continue_migration(database(), *this);
      database().reserve(least_reserve);
    });
  }
}

Database& Records::database() {
  if (!database_) throw ClientError(name_ + " has been repaired, and must be opened again");
  return *database_;
}

std::optional<Piece> Records::read_copy(std::string_view table, std::int64_t first_row) {
  Piece whole{.row = first_row};
  const auto append = [&](Database::Row row) {
    const std::optional<Piece> piece = unseal(row.bytes(0));
    if (!piece || piece->row != whole.row || (whole.row != first_row && piece->commit != whole.commit))
      return false;
    ++whole.row;
    whole.commit = piece->commit;
    whole.is_last = piece->is_last;
    whole.content.insert(whole.content.end(), piece->content.begin(), piece->content.end());
    return !whole.is_last;
  };
  try {
    database().run(fmt::format("SELECT piece FROM {} WHERE id >= ? ORDER BY id", table), {first_row}, append);
  } catch (const Database::Malformed&) {
    is_checked_ = false;
  }
  return whole.is_last ? std::optional{std::move(whole)} : std::nullopt;
}

std::optional<Bytes> Records::read(Shelf shelf, std::int64_t number) {
  const std::int64_t row = row_of(shelf, number);
  std::vector<Piece> copies;
  const auto look = [&] {
    for (const std::string_view table : tables_of(row)) {
      if (std::optional<Piece> copy = read_copy(table, row)) copies.push_back(*std::move(copy));
    }
    return !copies.empty();
  };
  if (!look() && !(repair() && look())) return std::nullopt;
  Piece& latest = *std::ranges::max_element(copies, {}, &Piece::commit);
  commit_ = std::max(commit_, latest.commit);
  if (copies.size() < tables_of(row).size()) commit([&] { write(shelf, number, latest.content); });
  return std::move(latest.content);
}

Bytes Records::remains_of_message(std::int64_t number) {
  if (std::optional<Bytes> intact = read(Shelf::messages, number)) return *std::move(intact);
  Bytes remains;
  database().run(
      "SELECT substr(piece, ?) FROM messages WHERE id >= ? AND id < ? ORDER BY id",
      {std::ssize(seal({})) + 1, row_of(Shelf::messages, number), row_of(Shelf::messages, number + 1)},
      [&](Database::Row row) {
        std::ranges::copy(row.bytes(0), std::back_inserter(remains));
        return true;
      });
  return remains;
}

void Records::write(const Piece& piece) {
  const Bytes sealed = seal(piece);
  for (const std::string_view table : tables_of(piece.row))
    database().run(fmt::format("REPLACE INTO {} VALUES (?, ?)", table), {piece.row, sealed});
}

void Records::write(Shelf shelf, std::int64_t number, ByteView encoded) {
  for (Piece piece{row_of(shelf, number), commit_}; !piece.is_last; ++piece.row) {
    const ByteView part = encoded.first(std::min(encoded.size(), Piece::most_bytes));
    encoded = encoded.subspan(part.size());
    piece.content.assign(part.begin(), part.end());
    piece.is_last = encoded.empty();
    write(piece);
  }
}

void Records::commit(const std::function<void()>& puts, std::size_t reserve) {
  number_next_commit();
  const auto changes = [&] {
    if (is_new_) {
      create_state();
      database().run(definition_of(all_tables[0]));
    }
    puts();
    if (reserve > 0) database().reserve(reserve);
  };
  try {
    database().atomically(changes);
  } catch (const Database::Malformed&) {
    if (is_new_ || !repair()) throw;
    database().atomically(changes);
  }
  is_new_ = false;
}

void Records::erase(Shelf shelf, std::int64_t first, std::int64_t last) {
  if (first > last) return;
  const std::int64_t from = row_of(shelf, first);
  const std::int64_t to = row_of(shelf, last + 1);
  for (const std::string_view table : tables_of(from)) {
    const std::string sql = fmt::format(
        "DELETE FROM {0} WHERE id IN (SELECT id FROM {0} WHERE id >= ? AND id < ? LIMIT ?)", table);
    for (std::int64_t rows = 4'096;;) {
      try {
        commit([&] { database().run(sql, {from, to, rows}); });
        if (database().number("SELECT changes()") < rows) break;
      } catch (const ClientError&) {
        // On a full disk, the journal has room for only a few pages.
        if (rows == 1) throw;
        rows /= 8;
      }
    }
  }
}

bool Records::is_sound() {
  const auto is_defined = [&](std::string_view table) {
    return database().number("SELECT count(*) FROM sqlite_schema WHERE sql = ?", {definition_of(table)}) == 1;
  };
  return database().is_sound() && database().number("PRAGMA auto_vacuum") == 0 &&
         std::ranges::all_of(all_tables, is_defined);
}

bool Records::repair() {
  is_checked_ = is_checked_ || is_sound();
  if (is_checked_) return false;
  if (!salvage()) throw ClientError(name_ + " is damaged beyond repair");
  return true;
}

bool Records::salvage() {
  std::map<std::int64_t, Piece> latest;
  database().read_pages([&](ByteView page) {
    find_pieces(page, [&](Piece piece) {
      if (Piece& known = latest[piece.row]; piece.commit > known.commit) known = std::move(piece);
    });
  });
  if (!latest.contains(row_of(Shelf::head, 0))) return false;
  replace_file([&](Records& fresh) {
    for (const auto& [row, piece] : latest) fresh.write(piece);
  });
  return true;
}

void Records::replace_file(const std::function<void(Records&)>& fill) {
  const std::filesystem::path draft = file_.string() + "-draft";
  remove_with_journal(draft);
  try {
    {
      Records fresh{draft};
      give_same_rights(draft, file_);
      fresh.commit([&] { fill(fresh); }, least_reserve);
      give_same_rights(journal_of(draft), file_);
    }
    // Neither journal holds anything but room.
    std::filesystem::rename(journal_of(draft), journal_of(file_));
    std::filesystem::rename(draft, file_);
    database_.reset();
    sync_names_in(file_.parent_path());
  } catch (const std::runtime_error& error) {
    remove_with_journal(draft);
    throw ClientError(fmt::format("{} could not be written anew ({}). That takes room for a copy beside it",
                                  name_, error.what()));
  }
  auto reopened = std::make_unique<Database>(file_);
  reopened->lock();
  database_ = std::move(reopened);
}

}  // namespace tw::client::spooled

#include "client/spool/database.hpp"

#include <fmt/core.h>
#include <sqlite3.h>

#include <array>

#include "base/overloaded.hpp"
#include "client/fork_guard.hpp"

namespace tw::client {

std::int64_t Database::Row::number(int column) const { return sqlite3_column_int64(statement_, column); }

Bytes Database::Row::bytes(int column) const {
  const auto* const first = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_, column));
  return {first, first + sqlite3_column_bytes(statement_, column)};
}

std::string Database::Row::text(int column) const {
  const Bytes content = bytes(column);
  return {content.begin(), content.end()};
}

Database::Database(std::filesystem::path file) : file_(std::move(file)), connection_(nullptr, sqlite3_close) {
  const auto no_fork = hold_off_forks();
  sqlite3* opened = nullptr;
  // SQLite gives some relative names a meaning of their own, such as ":memory:".
  const int result = sqlite3_open(std::filesystem::absolute(file_).c_str(), &opened);
  connection_.reset(opened);
  check(result);
  if (sqlite3_db_readonly(opened, "main") == 1) throw ClientError(file_.string() + " cannot be written");
}

void Database::lock() {
  if (!claim_.take(file_)) check(SQLITE_BUSY);
  run("PRAGMA locking_mode = EXCLUSIVE");
  run(fmt::format("PRAGMA page_size = {}", page_bytes));
  // No write-ahead log: damage in one passes for its end, and would drop later commits without a word. The
  // journal stays, and so keeps its room on the disk.
  run("PRAGMA journal_mode = PERSIST");
  run("PRAGMA synchronous = FULL");
  // Free pages are written, so they have their room too, and hold no old rows.
  run("PRAGMA secure_delete = ON");
  run("PRAGMA cell_size_check = ON");
  // The spool's own folder may be the only one that can be written.
  run("PRAGMA temp_store = MEMORY");
  atomically([] {});
  if (sqlite3_db_readonly(connection_.get(), "main") == 1) check(SQLITE_READONLY);  // So its header says.
}

void Database::check(int result) const {
  if (result == SQLITE_OK || result == SQLITE_DONE) return;
  if (result == SQLITE_BUSY) throw ClientError(file_.string() + ": it is in use");
  const bool is_explained = sqlite3_errcode(connection_.get()) == result;
  const std::string text =
      file_.string() + ": " + (is_explained ? sqlite3_errmsg(connection_.get()) : sqlite3_errstr(result));
  // The last three come of damage to the header or to the tables' definitions.
  for (const int sign : {SQLITE_CORRUPT, SQLITE_NOTADB, SQLITE_READONLY, SQLITE_ERROR, SQLITE_TOOBIG}) {
    if (result == sign) throw Malformed(text);
  }
  throw ClientError(text);
}

void Database::run(std::string_view sql, Values values, const std::function<bool(Row)>& read) {
  auto known = statements_.find(sql);
  if (known == statements_.end()) {
    sqlite3_stmt* made = nullptr;
    check(sqlite3_prepare_v2(connection_.get(), sql.data(), static_cast<int>(sql.size()), &made, nullptr));
    known = statements_.try_emplace(std::string{sql}, made, sqlite3_finalize).first;
  }
  sqlite3_stmt* const statement = known->second.get();
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> reset_at_end{statement, sqlite3_reset};
  int place = 0;
  const Overloaded bind{[&](std::int64_t value) { return sqlite3_bind_int64(statement, ++place, value); },
                        [&](std::string_view text) {
                          return sqlite3_bind_text64(statement, ++place, text.data(), text.size(), nullptr,
                                                     SQLITE_UTF8);
                        },
                        [&](ByteView bytes) {
                          return sqlite3_bind_blob64(statement, ++place, bytes.data(), bytes.size(), nullptr);
                        }};
  for (const Value& value : values) check(std::visit(bind, value));
  int result = sqlite3_step(statement);
  for (; result == SQLITE_ROW; result = sqlite3_step(statement)) {
    if (read && !read(Row{statement})) return;
  }
  check(result);
}

std::int64_t Database::number(std::string_view sql, Values values) {
  std::int64_t first = 0;
  run(sql, values, [&](Row row) {
    first = row.number(0);
    return false;
  });
  return first;
}

void Database::atomically(const std::function<void()>& changes) {
  run("BEGIN EXCLUSIVE");
  bool is_committing = false;
  try {
    changes();
    is_committing = true;
    run("COMMIT");
  } catch (const std::exception& error) {
    const int cause = sqlite3_errcode(connection_.get());
    const bool is_in_doubt = is_committing && cause != SQLITE_FULL && cause != SQLITE_CORRUPT;
    // After some errors SQLite has rolled back already. If this fails, it does so before it next reads.
    sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    if (is_in_doubt) throw InDoubt(error.what());
    throw;
  }
}

void Database::reserve(std::size_t bytes) {
  if (number("PRAGMA freelist_count") * page_bytes < bytes) {
    run("CREATE TABLE reserve (zeros BLOB)");
    run("INSERT INTO reserve VALUES (zeroblob(?))", {static_cast<std::int64_t>(bytes + 2 * page_bytes)});
    run("DROP TABLE reserve");
  }
  constexpr sqlite3_int64 journal_bytes = 24 * page_bytes;
  static constexpr std::array<char, page_bytes> zeros{};
  sqlite3_file* journal = nullptr;
  check(sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_JOURNAL_POINTER,
                             static_cast<void*>(&journal)));
  if (journal->pMethods == nullptr) return;
  sqlite3_int64 size = 0;
  check(journal->pMethods->xFileSize(journal, &size));
  for (; size < journal_bytes; size += page_bytes)
    check(journal->pMethods->xWrite(journal, zeros.data(), page_bytes, size));
}

bool Database::is_sound() {
  bool is_ok = false;
  try {
    run("PRAGMA integrity_check(1)", {}, [&](Row row) {
      is_ok = row.text(0) == "ok";
      return false;
    });
  } catch (const Malformed&) {
    return false;
  }
  return is_ok;
}

void Database::read_pages(const std::function<void(ByteView)>& read) {
  // Through SQLite's own descriptor, since closing another would give up the lock.
  sqlite3_file* file = nullptr;
  check(
      sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file)));
  for (const int level : {SQLITE_LOCK_SHARED, SQLITE_LOCK_RESERVED, SQLITE_LOCK_EXCLUSIVE})
    check(file->pMethods->xLock(file, level));
  sqlite3_int64 size = 0;
  check(file->pMethods->xFileSize(file, &size));
  for (sqlite3_int64 at = 0; at < size; at += page_bytes) {
    Bytes page(std::min<sqlite3_int64>(page_bytes, size - at));
    check(file->pMethods->xRead(file, page.data(), static_cast<int>(page.size()), at));
    read(page);
  }
}

}  // namespace tw::client

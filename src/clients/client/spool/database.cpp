#include "client/spool/database.hpp"

#include <fmt/core.h>
#include <sqlite3.h>

#include "base/overloaded.hpp"
#include "client/fork_guard.hpp"
#include "tagwarden/client_error.hpp"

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
  run("PRAGMA locking_mode = EXCLUSIVE");
  // No write-ahead log: damage in one passes for its end, and would drop later commits without a word.
  run("PRAGMA synchronous = FULL");
}

void Database::check(int result) const {
  if (result == SQLITE_OK || result == SQLITE_DONE) return;
  throw ClientError(fmt::format("{}: {}", file_.string(),
                                result == SQLITE_BUSY ? "it is in use" : sqlite3_errmsg(connection_.get())));
}

void Database::run(std::string_view sql, Values values, const std::function<bool(Row)>& read) {
  auto known = statements_.find(sql);
  if (known == statements_.end()) {
    sqlite3_stmt* made = nullptr;
    check(sqlite3_prepare_v2(connection_.get(), sql.data(), static_cast<int>(sql.size()), &made, nullptr));
    known = statements_.try_emplace(sql, made, sqlite3_finalize).first;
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
  try {
    changes();
    run("COMMIT");
  } catch (...) {
    // After some errors SQLite has rolled back already.
    if (sqlite3_get_autocommit(connection_.get()) == 0) run("ROLLBACK");
    throw;
  }
}

}  // namespace tw::client

#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <memory>
#include <stdexcept>
#include <string>

/// As much of SQLite as the example needs. Every failure throws.
class Database {
 public:
  explicit Database(const std::string& file) {
    sqlite3* opened = nullptr;
    const int code = sqlite3_open(file.c_str(), &opened);
    connection_.reset(opened);
    check(code);
    sqlite3_busy_timeout(opened, 600'000);
  }

  void run_script(const char* sql) { check(sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr)); }

  /// Runs one statement with these values for its parameters, and returns how many rows it changed.
  template <class... Values>
  int run(const char* sql, const Values&... values) {
    sqlite3_stmt* prepared = nullptr;
    check(sqlite3_prepare_v2(connection_.get(), sql, -1, &prepared, nullptr));
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> statement(prepared, sqlite3_finalize);
    int position = 0;
    (check(bind(prepared, ++position, values)), ...);
    check(sqlite3_step(prepared));
    return sqlite3_changes(connection_.get());
  }

 private:
  static int bind(sqlite3_stmt* statement, int position, const std::string& text) {
    return sqlite3_bind_text(statement, position, text.c_str(), -1, nullptr);
  }

  static int bind(sqlite3_stmt* statement, int position, std::uint64_t number) {
    return sqlite3_bind_int64(statement, position, static_cast<sqlite3_int64>(number));
  }

  void check(int code) const {
    if (code != SQLITE_OK && code != SQLITE_DONE)
      throw std::runtime_error(std::string("the database: ") + sqlite3_errmsg(connection_.get()));
  }

  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> connection_{nullptr, sqlite3_close};
};

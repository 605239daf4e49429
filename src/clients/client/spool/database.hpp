#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "tagwarden/bytes.hpp"

struct sqlite3;
struct sqlite3_stmt;

namespace tw::client {

/// An SQLite file that this process has to itself. Each commit is synced. Everything throws ClientError.
class Database {
 public:
  using Value = std::variant<std::int64_t, std::string_view, ByteView>;
  using Values = std::initializer_list<Value>;

  class Row {
   public:
    explicit Row(sqlite3_stmt* statement) : statement_(statement) {}
    [[nodiscard]] std::int64_t number(int column) const;
    [[nodiscard]] std::string text(int column) const;
    [[nodiscard]] Bytes bytes(int column) const;

   private:
    sqlite3_stmt* statement_;
  };

  explicit Database(std::filesystem::path file);

  /// `sql` is a literal. `read` gets each row until it returns false.
  void run(std::string_view sql, Values values = {}, const std::function<bool(Row)>& read = {});
  /// The first column of the first row, or zero.
  std::int64_t number(std::string_view sql, Values values = {});
  /// All that `changes` does is kept, or none of it.
  void atomically(const std::function<void()>& changes);

 private:
  void check(int result) const;

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<std::string_view, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace tw::client

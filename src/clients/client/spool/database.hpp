#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "client/spool/file_claim.hpp"
#include "tagwarden/bytes.hpp"
#include "tagwarden/client_error.hpp"

struct sqlite3;
struct sqlite3_stmt;

namespace tw::client {

/// An SQLite file that this process has to itself. Each commit is synced. Everything throws ClientError.
class Database {
 public:
  using Value = std::variant<std::int64_t, std::string_view, ByteView>;
  using Values = std::initializer_list<Value>;

  /// SQLite cannot make sense of the file.
  struct Malformed : ClientError {
    using ClientError::ClientError;
  };
  /// The disk failed during a commit, which may have been made all the same.
  struct InDoubt : ClientError {
    using ClientError::ClientError;
  };

  static constexpr std::size_t page_bytes = 4096;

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

  /// Comes first. The file stays locked until it is closed.
  void lock();

  /// `read` gets each row until it returns false.
  void run(std::string_view sql, Values values = {}, const std::function<bool(Row)>& read = {});
  /// The first column of the first row, or zero.
  std::int64_t number(std::string_view sql, Values values = {});
  /// All that `changes` does is kept, or none of it.
  void atomically(const std::function<void()>& changes);
  /// For the end of a transaction that has written. It takes room on the disk, so that later ones can add
  /// that many bytes, a few pages at a time, when the disk is full.
  void reserve(std::size_t bytes);

  /// Whether its pages fit together. That says nothing of what the rows hold.
  bool is_sound();
  /// As they are on the disk, however malformed.
  void read_pages(const std::function<void(ByteView)>& read);

 private:
  void check(int result) const;

  std::filesystem::path file_;
  FileClaim claim_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<std::string, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>, std::less<>> statements_;
};

}  // namespace tw::client

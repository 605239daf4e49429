// Carries the port's ledger into SQLite exactly once, whatever crashes.
//
// The federation sends a statement until it is acknowledged, always under the same id. The id goes into the
// database in the same transaction as the statement's effects, and the acknowledgement follows the commit. So
// a crash before the commit leaves nothing, and one after it leaves an id by which the repeat is known.

#include <iostream>
#include <tagwarden/client.hpp>

#include "../port/messages.hpp"
#include "database.hpp"

namespace {

constexpr const char* tables = R"(
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;  -- An acknowledged statement is gone from the federation, so it must be on disk.
  CREATE TABLE IF NOT EXISTS federation (origin_unix_ns INTEGER PRIMARY KEY);
  CREATE TABLE IF NOT EXISTS statements (id TEXT PRIMARY KEY, number INTEGER, time_ns INTEGER, moves INTEGER);
  CREATE TABLE IF NOT EXISTS accounts (account INTEGER PRIMARY KEY, cents INTEGER);
  CREATE TABLE IF NOT EXISTS postings (statement TEXT REFERENCES statements, account INTEGER, cents INTEGER);
)";

/// Ids are unique within one federation, so another's would be taken for repeats.
void claim(Database& database, const tw::Client& client) {
  const std::uint64_t origin = tw::Duration{client.origin().time_since_epoch()}.count();
  database.run("INSERT INTO federation SELECT ? WHERE NOT EXISTS (SELECT * FROM federation)", origin);
  if (database.run("UPDATE federation SET origin_unix_ns = ?1 WHERE origin_unix_ns = ?1", origin) == 0)
    throw std::runtime_error("the database holds the ledger of another federation");
}

/// Returns whether the statement was new.
bool book(Database& database, const tw::Received& message) {
  const auto statement = message.as<port::Statement>();
  const std::string id = message.id();
  database.run("BEGIN IMMEDIATE");
  const bool is_new = database.run("INSERT OR IGNORE INTO statements VALUES (?, ?, ?, ?)", id,
                                   statement.number, message.tag.time.count(), statement.moves) == 1;
  for (std::size_t account = 0; is_new && account < statement.balances.size(); ++account) {
    const std::uint64_t cents = statement.balances[account];
    database.run("INSERT OR IGNORE INTO accounts VALUES (?, 0)", account);
    database.run(
        "INSERT INTO postings SELECT ?1, ?2, ?3 - cents FROM accounts WHERE account = ?2 AND cents != ?3", id,
        account, cents);
    database.run("UPDATE accounts SET cents = ? WHERE account = ?", cents, account);
  }
  database.run("COMMIT");
  return is_new;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 4) throw std::runtime_error("usage: ledger_to_sqlite DATABASE IDENTITY.pem HOST:PORT...");
  Database database(argv[1]);
  database.run_script(tables);
  tw::Client client({argv + 3, argv + argc},
                    {.timeout = tw::forever,
                     .on_trouble = [](const std::string& why) { std::cerr << why << '\n'; },
                     .identity = argv[2]});
  claim(database, client);

  const auto statements = client.subscribe<port::Statement>({.durable = "statements"});
  while (const std::optional<tw::Received> message = statements->next()) {
    std::cout << message->id() << ": " << std::flush;
    std::cout << (book(database, *message) ? "booked" : "already there") << '\n' << std::flush;
    statements->acknowledge();
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}

#pragma once

#include "client/spool/records.hpp"

namespace tw::client::spooled {

/// In format 1, each message's row named its session and its place there.
void migrate_format_1(Database& old, Records& fresh);

// A migration within the file takes many commits, so that it needs little room.

/// The first. It carries all but the messages, whose table it renames.
void begin_migration(Database& database, Records& records);
bool is_migrating(Database& database);
/// Each later one moves some messages.
void continue_migration(Database& database, Records& records);

}  // namespace tw::client::spooled

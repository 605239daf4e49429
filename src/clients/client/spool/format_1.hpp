#pragma once

#include "client/spool/records.hpp"

namespace tw::client::spooled {

/// In format 1, each message's row named its session and its place there.
void migrate_format_1(Database& old, Records& fresh);

}  // namespace tw::client::spooled

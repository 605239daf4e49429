#pragma once

#include "tagwarden/time.hpp"

namespace tw::storage {

/// For rehearsals: from now on, each sync of the host's disks by this process takes at least this long.
void set_least_sync_time(Duration least);

}  // namespace tw::storage

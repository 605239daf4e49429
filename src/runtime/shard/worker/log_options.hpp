#pragma once

#include "model/shard_spec.hpp"
#include "storage/open_log.hpp"

namespace tw::shard {

/// `options`, with how that shard's log is to deal with damage.
inline storage::LogOptions log_options_for(const ShardSpec& spec, storage::LogOptions options) {
  options.opens_damaged = spec.copies.size() > 1;
  // The second sync would cost deadlines, and other copies make up for one disk's last write, though not for
  // two (journal/bug-damaged-last-write-passes-for-torn.md).
  options.syncs_mark = !spec.realtime || spec.copies.size() == 1;
  return options;
}

}  // namespace tw::shard
